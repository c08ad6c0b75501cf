//! Finds the names that a type writes for the aliases in a stored value.
//!
//! A derived `Deserialize` reads each name as a variant of an identifier enum. Two names are aliases
//! of each other if they yield the same variant.

use std::any::type_name;
use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::mem::discriminant;

use super::trace::EncodingTrace;

type Name = &'static str;

/// The type of an identifier, the hash of its discriminant, and the names that its struct or enum declares.
type Identifier = (Name, u64, &'static [Name]);

/// The offsets of the declared names that a type has read.
#[derive(Default)]
pub(super) struct NameTrace(BTreeMap<Identifier, BTreeMap<Name, Vec<usize>>>);

impl NameTrace {
    pub(super) fn record_name<T>(
        &mut self,
        identifier: &T,
        declared_names: &'static [Name],
        name: &str,
        offset: usize,
    ) {
        // An undeclared name is no alias: it is ignored, or selects a `#[serde(other)]` variant.
        let Some(name) = declared_names.iter().find(|&&declared| declared == name) else { return };
        let hash = BuildHasherDefault::<DefaultHasher>::new().hash_one(discriminant(identifier));
        let names = self.0.entry((type_name::<T>(), hash, declared_names)).or_default();
        names.entry(name).or_default().push(offset);
    }

    /// Returns by offset the name that `restored` has, or `encoding` has skipped, instead of an alias.
    ///
    /// `trace_replacement` returns the trace of a name that is read instead of the one at an offset.
    pub(super) fn resolve_aliases(
        &self,
        (restored, encoding): (&Self, &EncodingTrace),
        trace_replacement: impl Fn(usize, Name) -> Option<Self>,
    ) -> BTreeMap<usize, Name> {
        let mut resolved_names = BTreeMap::new();
        for (identifier, names) in &self.0 {
            let restored_names = restored.0.get(identifier).filter(|names| names.len() == 1);
            let find_skipped_name = || {
                let &offset = names.values().flatten().next()?;
                identifier.2.iter().find(|&&name| {
                    encoding.is_skipped_anywhere(name)
                        && trace_replacement(offset, name)
                            .is_some_and(|trace| trace.0.contains_key(identifier))
                })
            };
            if let Some(&name) =
                restored_names.and_then(|names| names.keys().next()).or_else(find_skipped_name)
            {
                for (_, offsets) in names.iter().filter(|&(&alias, _)| alias != name) {
                    resolved_names.extend(offsets.iter().map(|&offset| (offset, name)));
                }
            }
        }
        resolved_names
    }
}
