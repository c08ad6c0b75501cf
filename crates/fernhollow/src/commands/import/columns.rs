//! Assigns each column of a header to a field of an import, or to none if the user has said so.

use anyhow::{bail, ensure};
use csv::StringRecord;

/// The names that a column may have. An earlier name takes precedence, and options and errors use the first one.
pub(super) type Column = &'static [&'static str];

/// The columns of one kind of import.
#[derive(Clone, Copy)]
pub(super) struct Schema {
    pub(super) required: &'static [Column],
    pub(super) optional: &'static [Column],
    /// The column whose values a control sum verifies, if the command has one.
    pub(super) summed: Option<Column>,
    /// The columns of one of the ledger's own exports. If a header has them all, those that are not read are ignored.
    pub(super) exported: &'static [&'static str],
}

impl Schema {
    fn iter_columns(self) -> impl Iterator<Item = Column> {
        self.required.iter().chain(self.optional).copied()
    }
}

fn normalize_name(name: &str) -> String {
    name.trim().to_lowercase().replace([' ', '-', '\u{a0}'], "_")
}

fn parse_assignment(text: &str) -> Result<(String, String), &'static str> {
    let (field, name) = text.split_once('=').ok_or("expected FIELD=NAME, such as amount=Betrag")?;
    Ok((normalize_name(field), normalize_name(name)))
}

#[derive(clap::Args)]
pub(super) struct ColumnOptions {
    /// Read a field from the column with another name, such as amount=Betrag. It can be repeated.
    #[arg(long = "column", value_name = "FIELD=NAME", value_parser = parse_assignment)]
    assignments: Vec<(String, String)>,
    /// Do not read the column with this name, or with this number if it has no name. It can be repeated.
    #[arg(long = "ignore-column", value_name = "NAME", value_parser = |text: &str| Ok::<_, String>(normalize_name(text)))]
    ignored_names: Vec<String>,
}

impl ColumnOptions {
    pub(super) fn check_fields(&self, schema: Schema) -> anyhow::Result<()> {
        let fields = Vec::from_iter(schema.iter_columns().map(|column| column[0]));
        for (index, (field, name)) in self.assignments.iter().enumerate() {
            ensure!(
                fields.contains(&&**field),
                "--column names the field {field:?}, expected one of {}",
                fields.join(", ")
            );
            ensure!(
                self.assignments[..index].iter().all(|other| other.0 != *field && other.1 != *name)
                    && !self.ignored_names.contains(name),
                "--column {field}={name} conflicts with another --column or --ignore-column"
            );
        }
        Ok(())
    }

    /// Returns the index among `names` from which `column` is read.
    fn find_column(&self, column: Column, names: &[String]) -> Option<usize> {
        let find_name = |expected: &str| names.iter().position(|name| name == expected);
        if let Some((_, name)) = self.assignments.iter().find(|(field, _)| field == column[0]) {
            return find_name(name);
        }
        let has_other_use = |name: &str| {
            self.assignments
                .iter()
                .map(|(_, name)| name)
                .chain(&self.ignored_names)
                .any(|other| other == name)
        };
        column.iter().filter(|name| !has_other_use(name)).find_map(|name| find_name(name))
    }
}

pub(super) struct Header {
    /// The normalized name of each field, or its number from 1 if it has no name.
    names: Vec<String>,
    /// The fields up to the last one that has a name.
    pub(super) named_count: usize,
    /// The first name and the index of each column that is read.
    pub(super) indexes: Vec<(&'static str, usize)>,
    /// The fields without a name that no option mentions, which must be empty in every row.
    pub(super) blank_indexes: Vec<usize>,
}

impl Header {
    /// Returns `None` unless `record` has all required columns of `schema`.
    pub(super) fn parse_record(
        record: &StringRecord,
        schema: Schema,
        options: &ColumnOptions,
    ) -> Option<Self> {
        let get_name = |(name, number): (&str, usize)| match name {
            "" => number.to_string(),
            _ => normalize_name(name),
        };
        let names = Vec::from_iter(record.iter().zip(1..).map(get_name));
        let find_column = |column: &Column| Some((column[0], options.find_column(column, &names)?));
        let mut indexes = schema.required.iter().map(find_column).collect::<Option<Vec<_>>>()?;
        indexes.extend(schema.optional.iter().filter_map(find_column));
        let is_blank = |&index: &usize| {
            record[index].is_empty()
                && !options.ignored_names.contains(&names[index])
                && indexes.iter().all(|&(_, other)| other != index)
        };
        let blank_indexes = Vec::from_iter((0..names.len()).filter(is_blank));
        let named_count = (0..names.len()).rfind(|index| !blank_indexes.contains(index))? + 1;
        Some(Self { names, named_count, indexes, blank_indexes })
    }

    pub(super) fn count_fields(&self) -> usize {
        self.names.len()
    }

    pub(super) fn find_index(&self, column: Column) -> Option<usize> {
        self.indexes.iter().find(|(name, _)| *name == column[0]).map(|&(_, index)| index)
    }

    /// Returns the first name of the column that is read at `index`.
    pub(super) fn find_column_name(&self, index: usize) -> Option<&'static str> {
        self.indexes.iter().find(|&&(_, other)| other == index).map(|&(name, _)| name)
    }

    /// Fails unless each column is read or ignored. Any other may state a currency, a direction or a status.
    pub(super) fn check_columns(
        &self,
        schema: Schema,
        options: &ColumnOptions,
    ) -> anyhow::Result<()> {
        let has_name = |expected: &str| self.names.iter().any(|name| name == expected);
        if let Some((field, name)) = options.assignments.iter().find(|(_, name)| !has_name(name)) {
            bail!("it has no column {name:?}, from which --column reads {field}");
        }
        let is_export = schema.exported.iter().all(|name| has_name(name));
        let mut unknown_names = Vec::new();
        for (index, name) in self.names.iter().enumerate() {
            if self.find_column_name(index).is_some() || self.blank_indexes.contains(&index) {
                continue;
            }
            let is_read = self.indexes.iter().any(|&(_, other)| self.names[other] == *name);
            ensure!(!is_read, "it has two columns for {name}");
            if !(options.ignored_names.contains(name)
                || is_export && schema.exported.contains(&&**name))
            {
                unknown_names.push(format!("--ignore-column {name:?}"));
            }
        }
        ensure!(
            unknown_names.is_empty(),
            "it has columns that the import does not read, and that may change what a row means; \
             read them with --column FIELD=NAME, or pass {}",
            unknown_names.join(" ")
        );
        Ok(())
    }
}
