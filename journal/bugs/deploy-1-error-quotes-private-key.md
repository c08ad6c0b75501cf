# Errors quoted private keys and credentials

- **Found by:** a key file whose line breaks had become spaces, and then a review of each message that quotes a file, a URL or the environment.
- **How it showed:** The error, a running replica's log and Python's `ConfigError` had the whole key as a list of bytes.
- **Cause:** Errors of libraries were forwarded, and they quote their input.

| Input | What quoted it | Fix |
|---|---|---|
| A malformed key or certificate file | `rustls-pki-types` and `pem` | Fixed texts for each kind of error |
| PEM text in place of a path | The error of the read | It is refused without its value |
| A key or a credentials file as the configuration or the scenario; a secret in an invalid line | The quoted line, serde's `invalid type: string`, and `toml`'s `Debug` with the whole file | One parser, which quotes only a lowercase key and a value without letters |
| A password in an archive's `endpoint`, or in an endpoint variable | `init`, `restore`, `Debug` and each failed request | `Location` has one `Display`, and errors of `object_store` are redacted |
| `s3://user:/password@bucket` | It parsed as the bucket `user`, and every message had the path | It is refused like other passwords |
| An `&` in the password of an `endpoint`; a secret as `cluster_id`; file content as the path of the configuration | Errors of this project | They omit the value |
| A session token | S3's reply to a wrong signature, also in hexadecimal | The reply ends after its `Message` |
| A JSON key in a variable for its path | `object_store` | Values of secret variables are replaced |

- **Rejected:** Refusing a password in `endpoint`. Backups hold their cluster's configuration, so those with such a URL would no longer restore.
- **Tests:** `secrets::` in `vsrlog-cli`. Python's errors are the same strings.
- **Still open:** A secret that is given as a command-line argument in place of a path or a number is quoted, as is one in a path that is not PEM text.
