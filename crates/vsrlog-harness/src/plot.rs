//! Draws reports as SVG: the timeline of one run, and latency against throughput for several.

use std::ops::Range;

use plotters::coord::Shift;
use plotters::coord::ranged1d::{Ranged, ValueFormatter};
use plotters::coord::types::RangedCoordf64;
use plotters::prelude::*;

use crate::report::{FaultRow, Percentiles, Report, TimelineRow};

const FONT: &str = "sans-serif";
const WIDTH: u32 = 960;
/// These colors stay distinct under the common color vision deficiencies.
const BLUE: RGBColor = RGBColor(0, 114, 178);
const ORANGE: RGBColor = RGBColor(230, 159, 0);
const VERMILION: RGBColor = RGBColor(213, 94, 0);
const GRAY: RGBColor = RGBColor(150, 150, 150);

type Area<'a> = DrawingArea<SVGBackend<'a>, Shift>;
type Chart<'a, 'b, Y> = ChartContext<'a, SVGBackend<'b>, Cartesian2d<RangedCoordf64, Y>>;

struct Series {
    name: &'static str,
    color: RGBColor,
    points: Vec<(f64, f64)>,
}

/// Returns the throughput and the latency of each second, with the faults as shaded intervals.
pub fn draw_timeline(report: &Report) -> anyhow::Result<String> {
    let rows = &report.timeline;
    let get_time = |row: &TimelineRow| row.second as f64 + 0.5;
    let create_rates = |name, color, get_count: fn(&TimelineRow) -> u64| {
        let points = rows.iter().map(|row| (get_time(row), get_count(row) as f64));
        Series { name, color, points: points.collect() }
    };
    let rates = [
        create_rates("offered", GRAY, |row| row.scheduled_transfers),
        create_rates("acknowledged", BLUE, |row| row.transfers_per_s),
    ];
    let samples: Vec<_> = rows.iter().map(|row| (get_time(row), row.latency)).collect();
    let latencies = create_latency_series(&samples, ("max", |latency| latency.max_ms));
    let get_bound = |row: Option<&TimelineRow>| row.map_or(0.0, |row| row.second as f64);
    let times = get_bound(rows.first())..get_bound(rows.last()) + 1.0;

    sample_document(&report.format_result_line(), 620, |area| {
        let (upper, lower) = area.split_vertically(280);
        let range = 0.0..1.3 * find_highest_value(&rates);
        let mut chart = create_chart(&upper, times.clone(), range, "", "transfers/s")?;
        mark_faults(&mut chart, &report.faults, true)?;
        draw_lines(&mut chart, &rates, 0)?;
        let (range, x_name) = (compute_latency_range(&latencies), "seconds after the warm-up");
        let mut chart = create_chart(&lower, times, range.log_scale(), x_name, "latency (ms)")?;
        mark_faults(&mut chart, &report.faults, false)?;
        draw_lines(&mut chart, &latencies, 0)
    })
}

/// Returns the latency percentiles of `reports` over their acknowledged throughput.
pub fn draw_latency_curve(title: &str, reports: &[Report]) -> anyhow::Result<String> {
    let metrics = reports.iter().map(|report| &report.metrics);
    let samples: Vec<_> =
        metrics.map(|metrics| (metrics.transfers_per_s, metrics.latency)).collect();
    let latencies = create_latency_series(&samples, ("p99.9", |latency| latency.p999_ms));
    let rates = 0.0..1.05 * samples.iter().map(|sample| sample.0).fold(1.0, f64::max);
    sample_document(title, 480, |area| {
        let (range, x_name) = (compute_latency_range(&latencies), "acknowledged transfers/s");
        let mut chart = create_chart(area, rates, range.log_scale(), x_name, "latency (ms)")?;
        draw_lines(&mut chart, &latencies, 3)
    })
}

/// A sample without requests has no latency, and so no point.
fn create_latency_series(
    samples: &[(f64, Percentiles)],
    (tail_name, get_tail_ms): (&'static str, fn(&Percentiles) -> f64),
) -> [Series; 3] {
    let create_series = |name, color, get_ms: fn(&Percentiles) -> f64| {
        let points = samples.iter().map(|(x, latency)| (*x, get_ms(latency)));
        Series { name, color, points: points.filter(|point| point.1 > 0.0).collect() }
    };
    [
        create_series(tail_name, GRAY, get_tail_ms),
        create_series("p99", ORANGE, |latency| latency.p99_ms),
        create_series("p50", BLUE, |latency| latency.p50_ms),
    ]
}

fn list_values(series: &[Series]) -> impl Iterator<Item = f64> {
    series.iter().flat_map(|series| &series.points).map(|point| point.1)
}

fn find_highest_value(series: &[Series]) -> f64 {
    list_values(series).fold(1.0, f64::max)
}

/// Returns whole decades, which are the only labels of a logarithmic axis.
fn compute_latency_range(series: &[Series]) -> Range<f64> {
    let lowest = list_values(series).fold(1.0, f64::min);
    let highest = find_highest_value(series).max(10.0);
    10f64.powf(lowest.log10().floor())..10f64.powf(highest.log10().ceil())
}

fn sample_document(
    title: &str,
    height: u32,
    sample_content: impl FnOnce(&Area) -> anyhow::Result<()>,
) -> anyhow::Result<String> {
    let mut text = String::new();
    {
        let area = SVGBackend::with_string(&mut text, (WIDTH, height)).into_drawing_area();
        area.fill(&WHITE)?;
        sample_content(&area.margin(10, 5, 5, 30).titled(title, (FONT, 17))?)?;
        area.present()?;
    }
    Ok(text)
}

fn format_number(value: &f64) -> String {
    let (scaled, suffix) = match value.abs() {
        1e6.. => (value / 1e6, "M"),
        1e4.. => (value / 1e3, "k"),
        _ => (*value, ""),
    };
    format!("{}{suffix}", (scaled * 1e3).round() / 1e3)
}

fn create_chart<'a, 'b, Y>(
    area: &'a Area<'b>,
    x_range: Range<f64>,
    y_range: Y,
    x_name: &str,
    y_name: &str,
) -> anyhow::Result<Chart<'a, 'b, Y::CoordDescType>>
where
    Y: plotters::coord::ranged1d::AsRangedCoord<Value = f64, CoordDescType: ValueFormatter<f64>>,
{
    let mut chart = (ChartBuilder::on(area).margin_top(10))
        .x_label_area_size(if x_name.is_empty() { 25 } else { 45 })
        .y_label_area_size(70)
        .build_cartesian_2d(x_range, y_range)?;
    (chart.configure_mesh().x_desc(x_name).y_desc(y_name).label_style((FONT, 15)))
        .x_label_formatter(&format_number)
        .y_label_formatter(&format_number)
        .y_labels(8)
        .x_max_light_lines(0)
        .bold_line_style(BLACK.mix(0.12))
        .light_line_style(BLACK.mix(0.04))
        .draw()?;
    Ok(chart)
}

fn mark_faults<Y: Ranged<ValueType = f64>>(
    chart: &mut Chart<Y>,
    faults: &[FaultRow],
    has_labels: bool,
) -> anyhow::Result<()> {
    let Range { start: bottom, end: top } = chart.y_range();
    for (index, FaultRow { kind, replicas, start_s, end_s, .. }) in (0..).zip(faults) {
        let corners = [(*start_s, bottom), (end_s.min(chart.x_range().end), top)];
        chart.draw_series([Rectangle::new(corners, VERMILION.mix(0.12).filled())])?;
        chart.draw_series([PathElement::new([(*start_s, bottom), (*start_s, top)], VERMILION)])?;
        if has_labels {
            let label = format!("{kind} {replicas:?}").replace(" []", "");
            // Neighbors use different lines, so that close faults stay readable.
            let text =
                Text::new(label, (4, 3 + index % 3 * 13), (FONT, 14).into_font().color(&VERMILION));
            chart.draw_series([EmptyElement::at((*start_s, top)) + text])?;
        }
    }
    Ok(())
}

fn draw_lines<'a, 'b: 'a, Y: Ranged<ValueType = f64>>(
    chart: &mut Chart<'a, 'b, Y>,
    series: &[Series],
    point_size: u32,
) -> anyhow::Result<()> {
    for Series { name, color, points } in series {
        let style = color.filled().stroke_width(2);
        let line = LineSeries::new(points.iter().copied(), style).point_size(point_size);
        (chart.draw_series(line)?.label(*name))
            .legend(move |(x, y)| PathElement::new([(x, y), (x + 18, y)], style));
    }
    (chart.configure_series_labels().position(SeriesLabelPosition::LowerLeft))
        .label_font((FONT, 15))
        .background_style(WHITE.mix(0.8))
        .draw()?;
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn run_that_failed_before_its_load_is_drawn() {
        let report = Report::default();
        assert!(draw_timeline(&report).unwrap().contains("NOT verified"));
        assert!(draw_latency_curve("title", &[report]).unwrap().contains("p99.9"));
    }
}
