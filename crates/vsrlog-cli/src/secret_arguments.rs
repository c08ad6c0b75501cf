//! Keeps a secret out of errors if it was passed in place of a path, a number or another argument.

use std::error::Error;
use std::io::Write;
use std::num::{ParseFloatError, ParseIntError};
use std::path::Path;
use std::sync::OnceLock;

use clap::ArgMatches;
use clap::error::{ContextKind, ContextValue};

const PLACEHOLDER: &str = "REDACTED";
/// The length of the shortest generated credentials.
const MIN_TOKEN_LENGTH: usize = 20;
/// A word in one case must be longer than any id.
const MIN_SINGLE_CASE_LENGTH: usize = 40;
/// Replacing a shorter part of a secret would garble the message.
const MIN_PART_LENGTH: usize = 12;

/// The parsed values that look like secrets, except those that are meant as text.
static SECRET_VALUES: OnceLock<Vec<String>> = OnceLock::new();

/// Like [`clap::Parser::parse`], but keeps arguments that look like keys or tokens out of its usage errors, and out of
/// those of [`report_error`](crate::report_error).
pub fn parse_arguments<T: clap::Parser>() -> T {
    let matches = T::command()
        .try_get_matches()
        .unwrap_or_else(|error| exit_with_error(&redact_number(error)));
    SECRET_VALUES.get_or_init(|| list_secret_values(&matches));
    T::from_arg_matches(&matches)
        .unwrap_or_else(|error| exit_with_error(&error.format(&mut T::command())))
}

/// Returns the `message` of a failed command without the secrets among its arguments.
pub(crate) fn redact_error(message: String) -> String {
    SECRET_VALUES.get().into_iter().flatten().map(String::as_str).fold(message, redact_parts)
}

/// Omits a value that is no number. The error still names its option.
fn redact_number(mut error: clap::Error) -> clap::Error {
    if error
        .source()
        .is_some_and(|cause| cause.is::<ParseIntError>() || cause.is::<ParseFloatError>())
        && let Some(ContextValue::String(value)) = error.get(ContextKind::InvalidValue)
        && value.contains(char::is_alphabetic)
    {
        error.insert(ContextKind::InvalidValue, ContextValue::String(PLACEHOLDER.to_owned()));
    }
    error
}

fn exit_with_error(error: &clap::Error) -> ! {
    let mut message = error.to_string();
    for argument in std::env::args_os().skip(1) {
        let argument = argument.to_string_lossy();
        let option =
            argument.split_once('=').filter(|(name, _)| name.starts_with("--") && !is_key(name));
        let value = option.map_or(&*argument, |(_, value)| value);
        if is_secret(value) {
            message = redact_parts(message, value);
        }
    }
    if message == error.to_string() || !error.use_stderr() {
        error.exit();
    }
    let _ = std::io::stderr().write_all(message.as_bytes());
    std::process::exit(error.exit_code())
}

fn list_secret_values(matches: &ArgMatches) -> Vec<String> {
    let mut values =
        matches.subcommand().map_or_else(Vec::new, |(_, matches)| list_secret_values(matches));
    for id in matches.ids().map(clap::Id::as_str) {
        // A user's name or reference can look like a token.
        let is_text = matches.try_get_many::<String>(id).is_ok();
        let raw_values = matches.try_get_raw(id).into_iter().flatten().flatten();
        values.extend(
            (raw_values.map(|value| value.to_string_lossy().into_owned()))
                .filter(|value| if is_text { is_key(value) } else { is_secret(value) }),
        );
    }
    values
}

fn is_secret(value: &str) -> bool {
    is_key(value) || is_token(value.trim())
}

fn is_key(value: &str) -> bool {
    value.contains("PRIVATE KEY-----")
}

/// An error may escape the line breaks of `secret`, or quote only its start.
fn redact_parts(message: String, secret: &str) -> String {
    let lines = secret.split(|character| !is_token_character(character));
    let words = secret.split(|character: char| !character.is_ascii_alphanumeric());
    (lines.chain(words).filter(|part| part.len() >= MIN_PART_LENGTH))
        .fold(message, |message, part| message.replace(part, PLACEHOLDER))
}

/// Returns whether `value` is a long base64 word in mixed case or a longer alphanumeric one, and no path below an
/// existing directory.
fn is_token(value: &str) -> bool {
    let first_component = value.split_inclusive('/').find(|component| *component != "/");
    let root = if value.starts_with('/') { "/" } else { "" };
    let is_mixed_case = value.contains(char::is_uppercase) && value.contains(char::is_lowercase);
    let is_long_word = value.len() >= MIN_SINGLE_CASE_LENGTH
        && value.chars().all(char::is_alphanumeric)
        && value.contains(char::is_alphabetic);
    (value.len() >= MIN_TOKEN_LENGTH && is_mixed_case || is_long_word)
        && value.chars().all(is_token_character)
        && first_component.is_some_and(|component| !Path::new(root).join(component).exists())
}

fn is_token_character(character: char) -> bool {
    character.is_ascii_alphanumeric() || "+/=_-".contains(character)
}
