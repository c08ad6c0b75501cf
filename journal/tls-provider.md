# TLS without a provider feature

A program that enables the `ring` provider of rustls panicked in `ClientConfig::builder()` as soon as it depended on `vsrlog`. Cargo unifies features,
the library enabled `aws_lc_rs`, and rustls selects no default among two providers. The call can be inside another dependency of that program.

## Options

| Design | Why not |
|---|---|
| The manual tells the program to call `install_default` | This was the earlier state. Adding a dependency still breaks a working program, and only at run time. |
| The library installs a default | The program may build its configuration first. If it installs its own default later, that call fails. |
| Use `ring` | It breaks the programs that use the default provider instead. |
| Features `ring` and `aws-lc-rs` on every crate | The default stays wrong for one side, and `default-features = false` no longer compiles. |
| rustls 0.24, which has no provider features | It is a prerelease, and quinn does not support it. |
| Implement the traits of rustls and quinn on `aws-lc-rs` | Chosen. None of the others was built. |

Quinn compiles its adapter for rustls only together with a provider, so both layers were needed. They are about 600 lines in `vsrlog-transport/src/tls`,
and implement no primitive and no verification. Delete them once quinn works with a rustls without provider features.
The tests connect them to quinn's adapter and rustls's provider, on both sides, for each type of key, and through key updates.

The transport already used one cipher suite and one key exchange. It now also refuses the draft versions of QUIC, Retry packets and ML-DSA keys, none of which it ever
sent or documented.

In three alternating pairs of `transport_bench throughput small` on an idle machine, replication had 1,260 to 1,598 MB/s before and 1,186 to 1,744 after, and bulk traffic
1,458 to 1,790 and 1,276 to 1,413. Pipelined small requests had 1.19 to 1.52 and 1.30 to 1.53 million a second. Each packet takes the same calls of `aws-lc-rs` as before,
so the lower bulk rate is probably noise, but three pairs do not show that.

## Cost

Three pairs of `transport_bench throughput` suggested a loss of bulk throughput. In ten more runs each of builds that differ only in the provider, bulk had
1,651 to 2,558 MB/s against 1,788 to 2,748 before, on a busy machine. Callgrind counted 33,268 instructions to protect and open a packet, against 33,048,
with slightly different packet sizes. Both builds call the same AES-GCM routine in place, through two virtual calls.

## Object stores

The feature `cloud` still enables `aws_lc_rs`, through `object_store` and `reqwest`. An object store may need TLS 1.2 or other curves, which would double the provider.
The tutorial therefore adds `vsrlog-cli` without its default features. The default stays, because `cargo install` builds the `vsrlog` binary from the same package.
