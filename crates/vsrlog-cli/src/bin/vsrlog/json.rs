//! A record as one line of JSON, which `tail --json` writes and `append --json` reads. It holds any
//! bytes: UTF-8 as `text`, and everything else as `base64`.

use std::io::Write;

use anyhow::{Context, anyhow, bail, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use serde::{Deserialize, Serialize};
use vsrlog::Record;

#[derive(Serialize)]
struct OutputLine<'a> {
    op: u64,
    index: u32,
    time: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    text: Option<&'a str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    base64: Option<String>,
    position: String,
}

/// Other fields are ignored, so that one log's output is another's input.
#[derive(Deserialize)]
struct InputLine {
    text: Option<String>,
    base64: Option<String>,
}

pub(crate) fn write_record(output: &mut impl Write, record: &Record) -> std::io::Result<()> {
    let text = str::from_utf8(&record.body).ok();
    let line = OutputLine {
        op: record.position.op.0,
        index: record.position.index,
        time: vsrlog_cli::format_timestamp(record.timestamp),
        text,
        base64: text.is_none().then(|| BASE64_STANDARD.encode(&record.body)),
        position: record.position.to_string(),
    };
    serde_json::to_writer(&mut *output, &line)?;
    output.write_all(b"\n")
}

/// Returns the record on `line`, or `None` if the line is blank.
pub(crate) fn parse_record(line: &[u8]) -> anyhow::Result<Option<Vec<u8>>> {
    let line = line.strip_prefix("\u{feff}".as_bytes()).unwrap_or(line).trim_ascii();
    if line.is_empty() {
        return Ok(None);
    }
    ensure!(line.starts_with(b"{"), "it is not a JSON object in UTF-8");
    // The parser sees only this line, and would call it line 1.
    let convert_error =
        |error: serde_json::Error| anyhow!(error.to_string().replace("line 1 ", ""));
    Ok(Some(match serde_json::from_slice(line).map_err(convert_error)? {
        InputLine { text: Some(text), base64: None } => text.into_bytes(),
        InputLine { text: None, base64: Some(base64) } => {
            BASE64_STANDARD.decode(base64).context("its field `base64` is invalid")?
        }
        _ => bail!(
            "it needs either the field `text` or `base64`; to store the lines themselves, omit --json"
        ),
    }))
}
