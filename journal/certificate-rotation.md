# Certificates that expire and rotate

## Problem

Certificates were valid from 1975 to 4096 and were read once, at the start. A stolen key was valid for ever, an
operator's own authority with 90-day certificates would have stopped the cluster without a warning, and a change of
authority took three rolling restarts of every replica and client.

## Expiry

| Option | Verdict |
|---|---|
| No expiry by default | No unattended failure, but the warning and the renewal would never run until someone needs them. |
| One year | A yearly outage for whoever ignores warnings. All certificates of `init` expire in the same second. |
| Ten years, valid from 1975 | Chosen. A clock that is behind cuts nobody off, and one that is ten years ahead cuts off one machine. |

The warning starts 90 days before the expiry. For a certificate of 90 days or less that would be always, so the period is
at most a quarter of the lifetime. That rule does nothing for a 30-day certificate that is valid from 1975, so short ones
are backdated only by their own length.

## Reloading

Replacing quinn's TLS configuration would need a command for every driver thread of both transports. Instead the
configuration is constant, and its resolver and verifiers delegate to a value behind a lock. Checking the files during a
handshake would need no thread, but puts a file system on a network thread. One thread per set of credentials polls each
second, which also covers clients, which have no signal handler.

A key and its certificate cannot be replaced atomically. So a renewal keeps the key and replaces one public file, and an
invalid set of files is ignored and logged after ten seconds. Keeping the key also keeps the key of stateless resets.

## Rotation

Cross-signing the new authority with the old one would remove one step and its ordering. It also adds a certificate to each
handshake, which then no longer fits one packet, and it is impossible when the old key is lost. The three plain steps stay.

Their danger is that a mistake shows nothing: established connections survive, and the cluster fails at the next restart.
So steps two and three each make new connections that succeed only if the previous step has reached the replica. A
replica that does not answer is the likeliest to have missed the files, so skipping it needs `--force`.

The test of this found that a status call to a replica that rejects the certificate waited for its whole timeout, 120 s
there, before it gave the reason. It now fails at once.
