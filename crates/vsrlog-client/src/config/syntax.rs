//! From the bytes of a configuration file to values, with errors of one line.
//!
//! The file may be a key or a list of credentials that was passed by mistake, or have a secret in a value. So an
//! error quotes only a part of its line.

use std::borrow::Cow;
use std::path::PathBuf;

use serde::de::{DeserializeOwned, Error};
use serde::{Deserialize, Deserializer};
use toml::de::DeTable;

const MAX_QUOTED_CHARACTER_COUNT: usize = 100;

/// Parses the `bytes` of a TOML file. An error names the line, and quotes no secret.
pub fn parse_toml<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, String> {
    parse_edited_toml(bytes, |_| {})
}

/// Like [`parse_toml`], and passes the document to `edit_document` before it is converted to `T`.
pub(super) fn parse_edited_toml<T: DeserializeOwned>(
    bytes: &[u8],
    edit_document: fn(&mut DeTable<'_>),
) -> Result<T, String> {
    let text = decode_text(bytes)?;
    let result = DeTable::parse(&text).and_then(|mut document| {
        edit_document(document.get_mut());
        T::deserialize(toml::Deserializer::from(document))
    });
    result.map_err(|error| {
        let message = redact_message(error.message().trim()).replace('\n', "; ");
        // A missing key of the top level has an empty span at the start.
        let Some(span) = error.span().filter(|span| span.end > 0) else { return message };
        let line_index = text.bytes().take(span.start).filter(|&byte| byte == b'\n').count();
        let line = text.lines().nth(line_index).unwrap_or_default();
        let excerpt = redact_line(line).map(|redacted| format!(" (`{}`)", quote_line(&redacted)));
        format!("line {}{}: {message}", line_index + 1, excerpt.unwrap_or_default())
    })
}

/// Returns the part of `line` that cannot be a secret: the name of a table, or a key with the start of its value.
/// That is the whole value only if it has no letter.
fn redact_line(line: &str) -> Option<String> {
    let is_name = |text: &str| {
        text.chars().all(|character| {
            matches!(character, 'a'..='z' | '_' | '.' | '[' | ']') || !character.is_ascii_graphic()
        })
    };
    let Some((key, value)) = line.split_once('=') else {
        return (line.starts_with('[') && is_name(line)).then(|| line.to_owned());
    };
    is_name(key).then(|| match value.contains(char::is_alphabetic) {
        true => {
            format!("{key}={}...", value.split(char::is_alphanumeric).next().unwrap_or_default())
        }
        false => line.to_owned(),
    })
}

/// Removes the value from serde's message for a string in place of another type.
fn redact_message(message: &str) -> String {
    const PREFIX: &str = "invalid type: string";
    match message.strip_prefix(PREFIX).and_then(|suffix| suffix.rsplit_once(", expected")) {
        Some((_, expected)) => format!("{PREFIX}, expected{expected}"),
        None => message.to_owned(),
    }
}

/// Makes invisible characters visible, because a pasted no-break space is a common cause of an error.
fn quote_line(line: &str) -> String {
    let format_character = |character: char| match character {
        '"' | '\'' | '\\' => character.to_string(),
        _ => character.escape_debug().to_string(),
    };
    line.chars().take(MAX_QUOTED_CHARACTER_COUNT).map(format_character).collect()
}

/// Refuses what a shell or a template left unexpanded. Taken as a relative path, it would start a replica
/// on a new, empty directory.
pub(super) fn deserialize_path<'a, D: Deserializer<'a>>(input: D) -> Result<PathBuf, D::Error> {
    let path = String::deserialize(input)?;
    if path.is_empty() {
        return Err(Error::custom("the path is empty; omit the key to get its default"));
    }
    if path.starts_with(['~', '$']) {
        return Err(Error::custom("`~` and variables are not expanded; write the whole path"));
    }
    // The error of a read would quote the path. The second marker is the first one in base64.
    if ["-----BEGIN", "LS0tLS1CRUdJT"].iter().any(|marker| path.contains(marker)) {
        return Err(Error::custom("the value is PEM text, expected the path of a file"));
    }
    Ok(path.into())
}

/// Accepts UTF-8 with or without a byte order mark, and UTF-16 with one, as Windows tools write it.
fn decode_text(bytes: &[u8]) -> Result<Cow<'_, str>, String> {
    let (text, encoding, has_errors) = encoding_rs::UTF_8.decode(bytes);
    if has_errors {
        let valid_text = text.split(char::REPLACEMENT_CHARACTER).next().unwrap_or_default();
        let line_number = valid_text.split('\n').count();
        return Err(format!("line {line_number} is not valid {}", encoding.name()));
    }
    Ok(text)
}

/// TOML integers have 64 bits, so a cluster id is a string.
pub(super) mod hexadecimal {
    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serializer};
    use vsrlog_format::types::ClusterId;

    pub(crate) fn serialize<S: Serializer>(id: &ClusterId, output: S) -> Result<S::Ok, S::Error> {
        output.collect_str(id)
    }

    pub(crate) fn deserialize<'a, D: Deserializer<'a>>(input: D) -> Result<ClusterId, D::Error> {
        let text = String::deserialize(input)?;
        let is_valid = text.len() == 32 && text.bytes().all(|byte| byte.is_ascii_hexdigit());
        let id = u128::from_str_radix(&text, 16).ok().filter(|_| is_valid).map(ClusterId::from);
        id.ok_or_else(|| Error::custom("cluster_id is not 32 hexadecimal digits"))
    }
}
