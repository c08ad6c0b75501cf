//! Removes credentials from the errors of `object_store`, which quote URLs, the environment and the server's reply.

const PLACEHOLDER: &str = "REDACTED";
/// A variable whose name ends with one of these holds a credential, and not its path or id.
const SECRET_SUFFIXES: [&str; 5] = ["_KEY", "_KEY_BASE64", "_SECRET", "_TOKEN", "IDENTITY_HEADER"];
/// No provider issues a shorter credential, and replacing a short word would garble the message.
const MIN_SECRET_LENGTH: usize = 12;

/// Returns `message` without credentials.
pub(super) fn redact_secrets(message: &str) -> String {
    let variables = std::env::vars_os()
        .filter_map(|(name, value)| name.into_string().ok().zip(value.into_string().ok()));
    redact_url_users(truncate_reply(&redact_variables(message, variables)))
}

fn redact_variables(message: &str, variables: impl Iterator<Item = (String, String)>) -> String {
    let is_secret = |(name, value): &(String, String)| {
        // Google's variables for the path of a JSON key are often given its content.
        (SECRET_SUFFIXES.iter().any(|suffix| name.ends_with(suffix))
            || value.trim_start().starts_with('{'))
            && value.trim().len() >= MIN_SECRET_LENGTH
    };
    variables
        .filter(is_secret)
        .fold(message.to_owned(), |message, (_, value)| message.replace(value.trim(), PLACEHOLDER))
}

/// After the code and the message of an error, S3 repeats the request's headers, with the session token.
fn truncate_reply(message: &str) -> &str {
    message.split_inclusive("</Message>").next().unwrap_or_default()
}

/// Removes the user and the password of each URL.
fn redact_url_users(message: &str) -> String {
    let redact_word = |word: &str| {
        let (scheme, remainder) = word.split_once("://")?;
        let (authority, _) = remainder.split_once('/').unwrap_or((remainder, ""));
        Some(format!("{scheme}://{PLACEHOLDER}{}", &remainder[authority.rfind('@')?..]))
    };
    let words = message.split_inclusive(char::is_whitespace);
    words.map(|word| redact_word(word).unwrap_or_else(|| word.to_owned())).collect()
}
