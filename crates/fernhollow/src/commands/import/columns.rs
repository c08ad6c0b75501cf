//! Assigns the columns of a header to the fields of an import, and refuses to ignore one that may change a row's meaning.

use anyhow::{bail, ensure};
use csv::StringRecord;

use super::report::print_diagnostic;

/// The names that a column may have. An earlier name takes precedence, and errors use the first one.
pub(super) type Column = &'static [&'static str];

/// Words in the name of a column that states a currency or a direction, separated by spaces like the lists below.
const SIGNIFICANT_WORDS: &str = "cur curr crncy devise moneda divisa ledger direction sign dr dc";
/// Parts of such a name without its separators, or of the name of a column with a status or a demand for uniqueness.
const SIGNIFICANT_PARTS: &str = "currenc ccy währung waehrung debitcredit creditdebit drcr crdr cdtdbt sollhaben status uniq idempot dedup";
const SIGNIFICANT_NAMES: &str = "debit credit dc cd pending hold";
/// One of these shows that a column of codes has currencies.
const CURRENCIES: &str = "AED AUD BRL CAD CHF CNY CZK DKK EUR GBP HKD HUF IDR ILS INR JPY KRW KWD MXN NGN NOK NZD PLN \
    RON SAR SEK SGD THB TRY TWD USD ZAR $ € £ ¥";
/// The codes of ISO 4217, without CHE, which is also a country's. Some are also words, so they show that only if a column has no other value.
const ISO_CURRENCIES: &str = "\
    AED AFN ALL AMD ANG AOA ARS AUD AWG AZN BAM BBD BDT BGN BHD BIF BMD BND BOB BOV BRL BSD BTN BWP BYN BZD CAD CDF \
    CHF CHW CLF CLP CNY COP COU CRC CUC CUP CVE CZK DJF DKK DOP DZD EGP ERN ETB EUR FJD FKP GBP GEL GHS GIP GMD \
    GNF GTQ GYD HKD HNL HRK HTG HUF IDR ILS INR IQD IRR ISK JMD JOD JPY KES KGS KHR KMF KPW KRW KWD KYD KZT LAK LBP \
    LKR LRD LSL LYD MAD MDL MGA MKD MMK MNT MOP MRU MUR MVR MWK MXN MXV MYR MZN NAD NGN NIO NOK NPR NZD OMR PAB PEN \
    PGK PHP PKR PLN PYG QAR RON RSD RUB RWF SAR SBD SCR SDG SEK SGD SHP SLE SLL SOS SRD SSP STN SVC SYP SZL THB TJS \
    TMT TND TOP TRY TTD TWD TZS UAH UGX USD USN UYI UYU UYW UZS VED VES VND VUV WST XAF XAG XAU XBA XBB XBC XBD XCD \
    XCG XDR XOF XPD XPF XPT XSU XUA YER ZAR ZMW ZWG ZWL";
const DIRECTIONS: &str = "debit credit d c dr cr db dbit crdt soll haben s h +";
/// One of these makes any column significant.
const UNPAID_STATUSES: &str = "cancelled canceled declined rejected reversed failed voided";
const IDENTIFIER_WORDS: &[&str] = &["number", "num", "no", "nr", "code"];

/// The columns of one kind of import.
#[derive(Clone, Copy)]
pub(super) struct Schema {
    pub(super) required: &'static [Column],
    pub(super) optional: &'static [Column],
    /// The required column that has an amount. The other required columns have account ids.
    pub(super) amount: Option<Column>,
}

pub(super) fn normalize_name(name: &str) -> String {
    name.to_lowercase().replace([' ', '-', '\u{a0}'], "_")
}

fn is_listed(list: &str, text: &str) -> bool {
    list.split(' ').any(|item| item.eq_ignore_ascii_case(text))
}

/// Decides from its values whether an unknown column states a currency, a direction or a status.
#[derive(Clone, Default)]
pub(super) struct ValueClassifier {
    has_currency_or_direction: bool,
    has_other_text: bool,
    has_unpaid_status: bool,
    /// It is `None` until the column has a value.
    has_only_iso_currencies: Option<bool>,
}

impl ValueClassifier {
    pub(super) fn add_value(&mut self, text: &str) {
        let text = text.trim_end_matches('.');
        if text.starts_with(|character: char| character.is_ascii_alphabetic()) {
            self.has_unpaid_status |= is_listed(UNPAID_STATUSES, text);
        }
        if self.has_other_text || ["", "-"].contains(&text) {
            return;
        }
        let is_known = is_listed(CURRENCIES, text) || is_listed(DIRECTIONS, text);
        let is_code = text.len() == 3 && text.bytes().all(|byte| byte.is_ascii_uppercase());
        self.has_currency_or_direction |= is_known;
        self.has_only_iso_currencies = Some(
            self.has_only_iso_currencies != Some(false) && is_code && ISO_CURRENCIES.contains(text),
        );
        self.has_other_text = !is_known && !is_code;
    }

    pub(super) fn is_significant(&self) -> bool {
        self.has_unpaid_status
            || self.has_only_iso_currencies == Some(true)
            || self.has_currency_or_direction && !self.has_other_text
    }
}

fn split_words(name: &str) -> impl Iterator<Item = &str> {
    name.split(|character: char| !character.is_alphanumeric()).filter(|word| !word.is_empty())
}

fn is_significant_name(name: &str) -> bool {
    let joined_words = String::from_iter(split_words(name));
    split_words(name).any(|word| is_listed(SIGNIFICANT_WORDS, word))
        || SIGNIFICANT_PARTS.split(' ').any(|part| joined_words.contains(part))
        || is_listed(SIGNIFICANT_NAMES, &joined_words)
}

fn is_account_number(name: &str) -> bool {
    let mut words = split_words(name);
    name.starts_with("acc")
        && (name.ends_with('#')
            || words.any(|word| IDENTIFIER_WORDS.iter().any(|end| word.ends_with(end))))
}

pub(super) fn describe_significant_column(name: &str) -> String {
    format!(
        "its column {name:?} may change what a row means, and the import does not read it; \
         rename it to a documented column, or pass --ignore-column {name:?}"
    )
}

pub(super) struct Header {
    /// Trailing delimiters of the header add no names.
    pub(super) names: Vec<String>,
    /// The first name and the index of each column that is read.
    pub(super) indexes: Vec<(&'static str, usize)>,
    /// The indexes of the columns that are not read, and that no option names.
    pub(super) unknown_indexes: Vec<usize>,
}

impl Header {
    /// Returns `None` unless `record` has all required columns of `schema`, apart from the normalized `ignored_names`.
    pub(super) fn parse_record(
        record: &StringRecord,
        schema: Schema,
        ignored_names: &[String],
    ) -> Option<Self> {
        let mut names = Vec::from_iter(record.iter().map(normalize_name));
        while names.pop_if(|name| name.is_empty()).is_some() {}
        let find_column = |column: &Column| {
            let mut candidates =
                column.iter().filter(|&name| !ignored_names.iter().any(|ignored| ignored == name));
            Some((
                column[0],
                candidates.find_map(|candidate| names.iter().position(|name| name == candidate))?,
            ))
        };
        let mut indexes = schema.required.iter().map(find_column).collect::<Option<Vec<_>>>()?;
        indexes.extend(schema.optional.iter().filter_map(find_column));
        let is_unknown = |&index: &usize| {
            indexes.iter().all(|&(_, other)| other != index)
                && !ignored_names.contains(&names[index])
        };
        let unknown_indexes = (0..names.len()).filter(is_unknown).collect();
        Some(Self { names, indexes, unknown_indexes })
    }

    pub(super) fn find_index(&self, column: Column) -> Option<usize> {
        self.indexes.iter().find(|(name, _)| *name == column[0]).map(|&(_, index)| index)
    }

    /// Returns the first name of the column that is read at `index`.
    pub(super) fn find_column_name(&self, index: usize) -> Option<&'static str> {
        self.indexes.iter().find(|&&(_, other)| other == index).map(|&(name, _)| name)
    }

    /// Fails if the name of an unknown column makes the file ambiguous, and notes the other unknown columns.
    pub(super) fn check_unknown_columns(&self, schema: Schema) -> anyhow::Result<()> {
        let is_read = |name: &str| self.indexes.iter().any(|&(_, index)| self.names[index] == name);
        for name in self
            .unknown_indexes
            .iter()
            .map(|&index| &self.names[index])
            .filter(|name| !name.is_empty())
        {
            ensure!(!is_read(name), "it has two columns for {name}");
            ensure!(
                schema.amount.is_none_or(|column| !column.contains(&&**name)),
                "it has two columns of amounts, of which one is {name:?}; pass --ignore-column with the name of the wrong one"
            );
            if is_significant_name(name) || is_read("id") && is_account_number(name) {
                bail!(describe_significant_column(name));
            }
            print_diagnostic(&format!("note: the column {name:?} is ignored\n"));
        }
        Ok(())
    }
}
