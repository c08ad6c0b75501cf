# operator4-4: a certificate that was appended without a newline was ignored

- **Found by:** an independent tester (a model).
- **Symptom:** after `cat new.pem >> authority.pem`, only the first authority was trusted, if that file had no final newline.
- **Cause:** the end marker and the next begin marker were one line, which the parser took as an end marker.
- **Fix:** `PemFile::read` separates them.
- **Test:** `certificate_that_is_appended_without_a_newline_is_read`.
