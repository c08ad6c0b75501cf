//! Ranges of ops, as the option `--skip-ops` names them.

use std::ops::RangeInclusive;

use vsrlog_format::types::OpNumber;

/// Parses `OP` or `FIRST-LAST`.
pub fn parse_op_range(text: &str) -> Result<RangeInclusive<OpNumber>, String> {
    let (first, last) = text.split_once('-').unwrap_or((text, text));
    let parse_op =
        |text: &str| text.parse::<u64>().map(OpNumber).map_err(|error| error.to_string());
    let ops = parse_op(first)?..=parse_op(last)?;
    if ops.is_empty() {
        return Err(format!("the first op {first} is above the last op {last}"));
    }
    Ok(ops)
}

/// Returns the first run of `ops` that is in no range of `covered`.
pub fn find_uncovered_ops(
    ops: RangeInclusive<OpNumber>,
    covered: &[RangeInclusive<OpNumber>],
) -> Option<RangeInclusive<OpNumber>> {
    let (mut first_op, last_op) = ops.into_inner();
    while let Some(range) = covered.iter().find(|range| range.contains(&first_op)) {
        first_op = OpNumber(range.end().0.checked_add(1)?);
    }
    let later = covered.iter().filter(|range| *range.start() > first_op && !range.is_empty());
    let last_op = later.map(|range| *range.start() - 1).fold(last_op, OpNumber::min);
    (first_op <= last_op).then_some(first_op..=last_op)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn uncovered_ops_end_at_the_next_covered_range() {
        let parse_range = |text| parse_op_range(text).unwrap();
        let covered = ["8-9", "3-4", "5", "20-18446744073709551615"].map(parse_range);
        for (ops, expected) in [
            ("1-9", Some("1-2")),
            ("3-30", Some("6-7")),
            ("9-10", Some("10")),
            ("3-5", None),
            ("20-30", None),
        ] {
            assert_eq!(
                find_uncovered_ops(parse_range(ops), &covered),
                expected.map(parse_range),
                "{ops}"
            );
        }
    }
}
