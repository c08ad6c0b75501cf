# An archive at another S3 endpoint was not verified

**Found by.** An independent tester (a model).

**How it showed.** After a move with an incomplete copy, `status` reported everything as archived.

**Cause.** The fingerprint of the archive left out the URL's query.

**Fix.** It includes the endpoint, so such an archive is read once more after the upgrade. An endpoint from the
environment has a second, local fingerprint: replicas may reach one store through different gateways, and must still
accept each other's reports.

**Test.** `location_of_an_archive_has_its_endpoint_and_no_password`.
