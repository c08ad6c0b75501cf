//! Parses amounts, dates and references as banks and spreadsheets write them. It refuses what has two readings.
//!
//! A reference that is not an id is normalized to NFC with ordinary spaces, and becomes the first 16 bytes of its BLAKE3 hash.

use anyhow::{Context, bail, ensure};
use unicode_normalization::UnicodeNormalization;

use crate::commands::{parse_date, parse_id, parse_time};

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub(super) enum DateOrder {
    /// Day, month, year.
    Dmy,
    /// Month, day, year.
    Mdy,
}

/// How a file writes its values.
#[derive(Clone, Copy, Default, clap::Args)]
pub(super) struct Notation {
    /// The digits of the smallest unit after the decimal mark: with 2, the amount 12.5 is 1250 units. An amount with a
    /// decimal mark needs it.
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u8).range(..=18))]
    decimals: Option<u8>,
    /// The decimal mark, if an amount such as 1,234 leaves it open.
    #[arg(long, value_name = "MARK", value_parser = parse_mark)]
    decimal_mark: Option<char>,
    /// The order of a date such as 01/02/2027.
    #[arg(long, value_name = "ORDER")]
    date_order: Option<DateOrder>,
}

fn parse_mark(text: &str) -> Result<char, &'static str> {
    text.parse().ok().filter(|mark| ['.', ','].contains(mark)).ok_or("expected . or ,")
}

fn is_digits(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit())
}

/// Returns the digits of a whole number that may be in groups of three, or of two before the last one.
fn join_groups(text: &str) -> Option<String> {
    let separator = text
        .chars()
        .find(|character| ".,' \u{a0}\u{202f}\u{2019}".contains(*character))
        .unwrap_or(',');
    let groups = Vec::from_iter(text.split(separator));
    let is_valid = match &groups[..] {
        [first, middle @ .., last] => {
            first.len() <= 3
                && !first.starts_with('0')
                && last.len() == 3
                && middle.iter().all(|group| [2, 3].contains(&group.len()))
        }
        _ => true,
    };
    (is_valid && groups.iter().all(|group| is_digits(group))).then(|| groups.concat())
}

/// One reading of the text of an amount.
#[derive(PartialEq)]
struct Number<'a> {
    is_negative: bool,
    whole: String,
    /// It has no trailing zero.
    fraction: &'a str,
    has_mark: bool,
}

/// Reads `text` as a number with the decimal mark `mark`.
fn parse_number(text: &str, mark: char) -> Option<Number<'_>> {
    let negative_text = (text.strip_prefix(['-', '\u{2212}']).or_else(|| text.strip_suffix('-')))
        .or_else(|| text.strip_prefix('(')?.strip_suffix(')'));
    let number = negative_text.unwrap_or_else(|| text.strip_prefix('+').unwrap_or(text)).trim();
    let (whole, fraction) = number.split_once(mark).unwrap_or((number, "0"));
    let whole = join_groups(if whole.is_empty() && !number.is_empty() { "0" } else { whole })?;
    is_digits(fraction).then(|| Number {
        is_negative: negative_text.is_some(),
        whole,
        fraction: fraction.trim_end_matches('0'),
        has_mark: number.contains(mark),
    })
}

pub(super) fn is_id_or_number(text: &str) -> bool {
    parse_id(text).is_ok() || ['.', ','].into_iter().any(|mark| parse_number(text, mark).is_some())
}

/// Removes the formula with which banks keep a long number as text.
pub(super) fn strip_formula(text: &str) -> &str {
    let unquoted_text = text.strip_prefix("=\"").and_then(|text| text.strip_suffix('"'));
    unquoted_text.filter(|value| !value.contains('"')).unwrap_or(text)
}

impl Notation {
    fn iter_marks(self) -> impl Iterator<Item = char> {
        let is_allowed = move |&mark: &char| self.decimal_mark.is_none_or(|other| other == mark);
        ['.', ','].into_iter().filter(is_allowed)
    }

    /// Returns whether `text` is an amount other than `amount` with any decimal mark that the file may have.
    pub(super) fn may_be_other_amount(self, text: &str, amount: i128) -> bool {
        self.iter_marks().any(|mark| {
            match (Self { decimal_mark: Some(mark), ..self }).parse_amount(text) {
                Ok(other) => other != amount,
                // Any two whole numbers are one with a decimal comma, so only groups of thousands count without `decimals`.
                Err(_) => mark == '.' && parse_number(text, mark).is_some(),
            }
        })
    }

    /// Returns a signed amount in the smallest unit.
    pub(super) fn parse_amount(self, text: &str) -> anyhow::Result<i128> {
        let mut readings =
            Vec::from_iter(self.iter_marks().filter_map(|mark| parse_number(text, mark)));
        readings.dedup();
        let Number { is_negative, whole, fraction, has_mark } = match &readings[..] {
            [reading] => reading,
            [] => bail!("expected a number without a currency or an exponent, such as 1234.50"),
            _ => bail!(
                "its separator may be a decimal mark or separate thousands; pass --decimal-mark"
            ),
        };
        ensure!(
            !has_mark || self.decimals.is_some(),
            "it has a decimal mark; pass --decimals, such as 2 if the ledger counts cents, or 0 if it counts whole units"
        );
        let decimals = usize::from(self.decimals.unwrap_or(0));
        ensure!(
            fraction.len() <= decimals,
            "it has {} decimals, and --decimals is {decimals}",
            fraction.len()
        );
        let units: u64 = format!("{whole}{fraction:0<decimals$}")
            .parse()
            .ok()
            .context("it exceeds 2^64 - 1 units")?;
        Ok(if *is_negative { -i128::from(units) } else { units.into() })
    }

    /// Returns a date as the decimal number YYYYMMDD. It ignores a time of midnight.
    pub(super) fn parse_date(self, text: &str) -> anyhow::Result<u32> {
        let (date, time) = text.split_once([' ', 'T']).unwrap_or((text, ""));
        ensure!(
            time.trim_end_matches('Z').chars().all(|character| "0:.".contains(character)),
            "expected a date without a time of day, such as 2027-01-31"
        );
        let compose_date = |year: &str, month: &str, day: &str| {
            parse_date(&format!("{year}-{month:0>2}-{day:0>2}")).ok()
        };
        let mut readings = match Vec::from_iter(date.split(['-', '/', '.']))[..] {
            [digits] if digits.len() == 8 && is_digits(digits) => {
                vec![compose_date(&digits[..4], &digits[4..6], &digits[6..])]
            }
            [year, month, day] if year.len() == 4 => vec![compose_date(year, month, day)],
            [first, second, year] if year.len() == 4 => {
                let readings = [
                    (DateOrder::Dmy, compose_date(year, second, first)),
                    (DateOrder::Mdy, compose_date(year, first, second)),
                ];
                readings
                    .into_iter()
                    .filter(|(order, _)| self.date_order.is_none_or(|other| other == *order))
                    .map(|(_, date)| date)
                    .collect()
            }
            _ => Vec::new(),
        };
        readings.retain(Option::is_some);
        readings.dedup();
        match readings[..] {
            [Some(date)] => Ok(date),
            [] => {
                bail!("expected a date from 1970 on with a year of four digits, such as 2027-01-31")
            }
            _ => bail!("its day and month can be exchanged; pass --date-order"),
        }
    }
}

/// Parses a date, which stands for its midnight in UTC, or a time with its zone, into Unix nanoseconds.
pub(super) fn parse_past_time(text: &str) -> Result<u64, String> {
    let parse_text = || {
        let Some((date, time)) = text.split_once([' ', 'T']) else {
            return parse_time(&format!("{text}T00:00:00Z")).ok();
        };
        let (clock, zone) = time.split_at(time.find(['Z', '+', '-'])?);
        let local_ns = parse_time(&format!("{date}T{}Z", clock.trim_end())).ok()?;
        let digits = zone[1..].replace(':', "");
        let offset_minutes = match (zone, digits.len()) {
            ("Z", _) => 0,
            (_, 2 | 4) if is_digits(&digits) && !zone.starts_with('Z') => {
                60 * digits[..2].parse::<i64>().ok()? + digits[2..].parse().unwrap_or(0)
            }
            _ => return None,
        };
        let sign = if zone.starts_with('-') { 1 } else { -1 };
        local_ns.checked_add_signed(sign * offset_minutes * 60_000_000_000)
    };
    parse_text().ok_or_else(|| "expected a date, or a time with its zone, such as 2024-03-01 or 2024-03-01T09:30:00+01:00".to_owned())
}

pub(super) fn parse_account_id(text: &str) -> anyhow::Result<u128> {
    parse_id(text).map_err(anyhow::Error::msg)
}

/// A reference that is no id, such as an EndToEndId, becomes the first 16 bytes of the BLAKE3 hash of its NFC, big-endian.
/// A no-break space counts as a space.
pub(super) fn parse_reference(text: &str) -> anyhow::Result<u128> {
    let is_rounded = text.contains(['E', 'e'])
        && text.contains('+')
        && text.replace(',', ".").parse::<f64>().is_ok();
    ensure!(!is_rounded, "a spreadsheet has rounded it; format its column as text");
    ensure!(
        !text.contains(char::REPLACEMENT_CHARACTER),
        "it is not valid UTF-8; save the file as UTF-8"
    );
    let normalize_text = || {
        String::from_iter(
            text.nfc().map(|character| if character == '\u{a0}' { ' ' } else { character }),
        )
    };
    Ok(parse_id(text).unwrap_or_else(|_| compute_hash(normalize_text().as_bytes())))
}

/// Like [`parse_reference`], but refuses text without a letter, and text after a spreadsheet's apostrophe. A program may have
/// made either from a reference that an earlier file has in its original form.
pub(super) fn parse_unique_reference(text: &str) -> anyhow::Result<u128> {
    let reference = parse_reference(text)?;
    let is_text = text.contains(char::is_alphabetic)
        && !text.starts_with(['\'', '\u{2019}', '='])
        && text.replace(',', ".").parse::<f64>().is_err();
    ensure!(
        is_text || parse_id(text).is_ok(),
        "it may be a formatted number or text, which would not match its original form; write it as in earlier imports, \
         and pass --literal-references if that is this form"
    );
    Ok(reference)
}

pub(super) fn compute_hash(bytes: &[u8]) -> u128 {
    u128::from_be_bytes(*blake3::hash(bytes).as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reference_is_independent_of_unicode_normalization() {
        let expected = compute_hash("M\u{fc}ller 1".as_bytes());
        for text in ["M\u{fc}ller 1", "Mu\u{308}ller 1", "M\u{fc}ller\u{a0}1"] {
            assert_eq!(parse_reference(text).unwrap(), expected);
        }
    }

    #[test]
    fn amount_has_one_reading_or_is_refused() {
        let notation = Notation { decimals: Some(2), ..Notation::default() };
        for (text, expected) in [
            ("12", 1_200),
            ("12.5", 1_250),
            ("0,500", 50),
            (".5", 50),
            ("1,234.56", 123_456),
            ("1.234,56", 123_456),
            ("1\u{a0}234,56", 123_456),
            ("1'234", 123_400),
            ("1,234,567", 123_456_700),
            ("12,34,567.00", 123_456_700),
            ("(7.00)", -700),
            ("7-", -700),
            ("\u{2212}7", -700),
            ("+7", 700),
        ] {
            assert_eq!(notation.parse_amount(text).unwrap(), expected, "{text:?}");
        }
        for text in [
            "",
            "-",
            ".",
            "1,234",
            "1.000",
            "1.005",
            "0.001",
            "1,23,4",
            "1.2E+7",
            "$5",
            "--5",
            "1.2.3",
            "184467440737095517",
        ] {
            assert!(notation.parse_amount(text).is_err(), "{text:?} was accepted");
        }
        let read_with_mark =
            |mark| Notation { decimal_mark: Some(mark), ..notation }.parse_amount("1.000").unwrap();
        assert_eq!((read_with_mark('.'), read_with_mark(',')), (100, 100_000));
    }

    #[test]
    fn past_time_needs_its_zone_unless_it_is_a_date() {
        for text in [
            "2024-03-01",
            "2024-03-01T00:00:00Z",
            "2024-03-01 01:00:00.000+01",
            "2024-02-29T18:30:00-05:30",
            "2024-03-01 02:00:00 +0200",
        ] {
            assert_eq!(parse_past_time(text), Ok(1_709_251_200_000_000_000), "{text:?}");
        }
        for text in
            ["2024-03-01 00:00:00", "01/03/2024", "2024-03-01T00:00:00Z01", "2024-03-01T00:00:00+1"]
        {
            assert!(parse_past_time(text).is_err(), "{text:?} was accepted");
        }
    }

    #[test]
    fn date_has_one_reading_or_is_refused() {
        for text in [
            "2027-01-31",
            "20270131",
            "31.1.2027",
            "1/31/2027",
            "2027/01/31 00:00:00",
            "2027-01-31T00:00:00Z",
        ] {
            assert_eq!(Notation::default().parse_date(text).unwrap(), 20_270_131, "{text:?}");
        }
        for text in ["01/02/2027", "31/01/27", "2027-02-30", "46418", "2027-01-31T23:00:00-05:00"] {
            assert!(Notation::default().parse_date(text).is_err(), "{text:?} was accepted");
        }
        let read_in_order = |order| {
            Notation { date_order: Some(order), ..Notation::default() }
                .parse_date("01/02/2027")
                .unwrap()
        };
        assert_eq!(
            (read_in_order(DateOrder::Dmy), read_in_order(DateOrder::Mdy)),
            (20_270_201, 20_270_102)
        );
    }
}
