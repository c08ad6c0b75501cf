//! Prints a [`StageReport`].

use std::fmt::{self, Display, Formatter};

use super::critical_path::{Activity, Segment};
use super::report::{Breakdown, ReplicaRow, SegmentRow, SlowRequest, StageReport, TailCause};

/// Threads that use less than this many cores are left out.
const MIN_LISTED_CORES: f64 = 0.005;

/// Formats left-aligned columns, with one line per row.
pub fn format_table(rows: &[Vec<String>]) -> String {
    let get_width = |column: usize| {
        rows.iter().filter_map(|row| row.get(column)).map(|cell| cell.chars().count()).max()
    };
    let widths: Vec<usize> = (0..).map_while(get_width).collect();
    let format_row = |row: &Vec<String>| {
        let cells = row.iter().zip(&widths).map(|(cell, &width)| format!("{cell:width$}  "));
        format!("{}\n", cells.collect::<String>().trim_end())
    };
    rows.iter().map(format_row).collect()
}

/// Writes a table after an empty line. `|` separates the cells of `header` and of each of `rows`.
fn write_table(
    formatter: &mut Formatter,
    header: &str,
    rows: impl Iterator<Item = String>,
) -> fmt::Result {
    let rows = std::iter::once(header.to_owned()).chain(rows);
    let rows = Vec::from_iter(rows.map(|row| row.split('|').map(str::to_owned).collect()));
    write!(formatter, "\n{}", format_table(&rows))
}

fn format_values(values: &[f64]) -> String {
    Vec::from_iter(values.iter().map(|value| format!("{value:.2}"))).join(", ")
}

fn format_share(share: f64) -> String {
    format!("{:.0}%", 100.0 * share)
}

impl Display for Segment {
    fn fmt(&self, formatter: &mut Formatter) -> fmt::Result {
        formatter.write_str(match self {
            Self::Submission => "submission",
            Self::ToCluster => "client to first replica",
            Self::ToPrimary => "to the primary",
            Self::Admission => "admission",
            Self::ToQuorum => "to the quorum",
            Self::WriteQueue => "write queue",
            Self::Write => "write",
            Self::Acknowledgement => "acknowledgement",
            Self::ApplyQueue => "apply queue",
            Self::Apply => "apply",
            Self::ToClient => "reply to client",
        })
    }
}

impl Display for Activity {
    fn fmt(&self, formatter: &mut Formatter) -> fmt::Result {
        formatter.write_str(match self {
            Self::Computing => "computing",
            Self::Sending => "sending",
            Self::OnDisk => "on disk",
            Self::Waiting => "waiting",
        })
    }
}

impl Display for TailCause {
    fn fmt(&self, formatter: &mut Formatter) -> fmt::Result {
        write!(formatter, "{} {}", format_share(self.share), self.segment)?;
        let counts = self.request_counts.iter().map(|(id, count)| format!("{count} at {id}"));
        match Vec::from_iter(counts).join(", ") {
            counts if counts.is_empty() => Ok(()),
            counts => write!(formatter, " ({counts})"),
        }
    }
}

impl StageReport {
    /// Returns the critical path in one line for each weighting.
    pub fn format_summary(&self) -> String {
        let format_line = |(name, breakdown): (&str, &Breakdown)| {
            let segments = (breakdown.segments.iter())
                .map(|row| format!("{} {:.2}/{:.2}", row.segment, row.typical_ms, row.tail_ms));
            format!(
                "stages by {name}, typical/slowest 1%: {}\n",
                Vec::from_iter(segments).join(", ")
            )
        };
        let breakdowns = std::iter::once(&self.by_request).chain(&self.by_size);
        ["request", "size"].into_iter().zip(breakdowns).map(format_line).collect()
    }

    fn write_critical_path(&self, formatter: &mut Formatter) -> fmt::Result {
        let breakdowns = Vec::from_iter(std::iter::once(&self.by_request).chain(&self.by_size));
        let format_row = |name: String, is_included: &dyn Fn(Segment) -> bool| {
            let format_cells = |breakdown: &&Breakdown| {
                let rows = breakdown.segments.iter().filter(|row| is_included(row.segment));
                let sum_ms = |get_ms: fn(&SegmentRow) -> f64| rows.clone().map(get_ms).sum::<f64>();
                let (typical_ms, main_ms) =
                    (sum_ms(|row| row.typical_ms), sum_ms(|row| row.main_ms));
                format!("|{typical_ms:7.2}|{main_ms:7.2}|{:7.2}", sum_ms(|row| row.tail_ms))
            };
            name + &breakdowns.iter().map(format_cells).collect::<String>()
        };
        let segment_rows =
            self.by_request.segments.iter().map(|&SegmentRow { segment, .. }| {
                format_row(format!("{segment}|{}", segment.get_activity()), &|other| {
                    other == segment
                })
            });
        let activity_rows = Activity::ALL.map(|activity| {
            format_row(format!("total|{activity}"), &|segment| segment.get_activity() == activity)
        });
        let rows =
            segment_rows.chain(activity_rows).chain([format_row("total|".into(), &|_| true)]);
        let mut header = "CRITICAL PATH (MEAN MS)||TYPICAL|FASTEST 90%|SLOWEST 1%".to_owned();
        header.extend(self.by_size.as_ref().map(|_| "|BY SIZE: TYPICAL|FASTEST 90%|SLOWEST 1%"));
        write_table(formatter, &header, rows)?;

        let limit_ms: f64 = self.limit.iter().map(|part| part.duration_ms).sum();
        let ratio = self.by_request.p50_ms / limit_ms.max(1e-6);
        writeln!(
            formatter,
            "\nThe limit is {limit_ms:.2} ms, and the median is {ratio:.1} times that:"
        )?;
        for part in &self.limit {
            writeln!(formatter, "  {:.2} ms: {}", part.duration_ms, part.description)?;
        }
        for (name, breakdown) in ["By request", "By size"].into_iter().zip(breakdowns) {
            let Breakdown { p50_ms, p99_ms, typical_bytes, tail_bytes, .. } = breakdown;
            writeln!(
                formatter,
                "\n{name}, p50 is {p50_ms:.2} ms and p99 {p99_ms:.2} ms. The slowest 1% had {tail_bytes:.0} bytes \
                 against {typical_bytes:.0}, came in {} episodes, and lost most in:",
                breakdown.tail_episode_count
            )?;
            breakdown.tail_causes.iter().try_for_each(|cause| writeln!(formatter, "  {cause}"))?;
        }
        Ok(())
    }

    fn write_requests(&self, formatter: &mut Formatter) -> fmt::Result {
        let rows = self.slowest_requests.iter().map(|request| {
            let SlowRequest { op, body_bytes, start_s, latency_ms, segment, segment_ms, .. } =
                request;
            let replica = request.replica.map_or("-".to_owned(), |replica| replica.to_string());
            format!(
                "{op}|{start_s:.2}|{body_bytes}|{latency_ms:.2}|{segment}|{segment_ms:.2}|{replica}"
            )
        });
        write_table(formatter, "SLOWEST OPS|AT S|BYTES|MS|WORST SEGMENT|ITS MS|REPLICA", rows)?;
        let rows = self.phases.iter().map(|row| {
            format!(
                "{}|{}|{}",
                row.name,
                format_values(&row.typical_ms),
                format_values(&row.tail_ms)
            )
        });
        write_table(formatter, "HALF, ALL BUT ONE, ALL REPLICAS (MS)|MEDIAN|SLOWEST 1%", rows)
    }

    fn write_replicas(&self, formatter: &mut Formatter) -> fmt::Result {
        let format_replica = |row: &ReplicaRow| {
            let shares = [row.primary_share, row.reply_share, row.quorum_share, row.last_share];
            let durations = [row.write_queue_ms, row.write_ms, row.apply_queue_ms, row.apply_ms];
            let format_cores =
                |cores: Option<f64>| cores.map_or("-".into(), |cores| format!("{cores:.2}"));
            format!(
                "{}|{}|{}|{}",
                row.replica,
                shares.map(format_share).join("|"),
                durations.map(|pair| format_values(&pair)).join("|"),
                [row.busy_cores, row.steal_cores].map(format_cores).join("|"),
            )
        };
        let header = "REPLICA|ORDERED|REPLIED|ENDED QUORUM|APPLIED LAST|WRITE QUEUE P50, P99|WRITE|APPLY QUEUE|APPLY|CORES|STEAL";
        write_table(formatter, header, self.replicas.iter().map(format_replica))?;
        let rows = (self.threads.iter())
            .filter(|row| row.running_cores[1] + row.runnable_cores[1] >= MIN_LISTED_CORES)
            .map(|row| {
                let cores =
                    [row.running_cores, row.runnable_cores].map(|pair| format_values(&pair));
                format!("{}|{}", row.name, cores.join("|"))
            });
        write_table(formatter, "THREADS (CORES: MEAN, MAX)|RUNNING|WAITING FOR A CORE", rows)
    }
}

impl Display for StageReport {
    fn fmt(&self, formatter: &mut Formatter) -> fmt::Result {
        writeln!(
            formatter,
            "Sampled 1 in {} requests: {} complete, {} incomplete, {} timestamps lost. Clocks agree within {:.2} ms.",
            self.sample_period,
            self.request_count,
            self.incomplete_request_count,
            self.lost_record_count,
            self.clock_error_ms,
        )?;
        for (replica, error) in &self.errors {
            writeln!(formatter, "Replica {replica} failed a query: {error}")?;
        }
        if self.request_count > 0 {
            self.write_critical_path(formatter)?;
            self.write_requests(formatter)?;
        }
        self.write_replicas(formatter)
    }
}
