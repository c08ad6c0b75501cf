# Encryption of archives and backups

## Problem

Archives and backups held every record in plain text, usually in a bucket that other people administer.

## Decisions

| Decision | Alternatives |
|---|---|
| The URL names a key file. | A variable of the environment applies to every location of a process, and a key in `cluster.toml` would be copied to clients and into the backups. The URL already reaches every command, the library and a restored cluster's archive. |
| A block's tag replaces its checksum. | With a header or larger blocks, a read of a range needs to know the object's format first, and two replicas could not merge the intact blocks of a segment. A reader tries the checksum and then each key, so an existing archive can be encrypted from now on. |
| AES-256-GCM-SIV of AWS-LC, with the id as the nonce | A random nonce has no room in a block. Ids are hashes of the content, and this mode stays safe if 64 bits of two ids collide. The TLS stack already links the library. |
| Each key is recorded as an object before its first use. | Without the record, a wrong key looks like damage: `--repair` would overwrite objects, and `--allow-history-loss` would omit them. One list for all keys would lose concurrent updates of the replicas. |
| A rotation adds a key. | Wrapping one data key makes a rotation cheap, but whoever had the old key can still read all later data. |
| `init` creates no key. | A key that nobody has stored elsewhere is lost together with the machines, and with it every backup. A documented restore on another machine would also stop working. |

## Limits

The catalog, `cluster.toml`, and the names and sizes of objects are not encrypted. A name is a hash of the content, so it confirms a guess of a whole chunk or segment.
Whoever can write to the store can replace a backup with an unencrypted one. An old key is needed as long as its location is. The cost was not measured.
