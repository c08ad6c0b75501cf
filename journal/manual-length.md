# The length of the manual, and two reader checks

## The manual of release 0.3.0

`docs/` had grown to 66,990 words, and the goal was about 38,000. **It is missed by 7%,** and about 10,500 of the removed words
were moved to rustdoc and not deleted. A model rewrote the pages.

| Words by `wc -w`, with code and table markup | At `cc51f048` | After | Budget |
|---|--:|--:|--:|
| Start: tutorial, ledger, concepts | 4,514 | 3,547 | 3,000 |
| Build: state machines, groups, payments, grants, bindings | 14,294 | 9,649 | 7,000 |
| Operate, with 1,007 new words on the far region | 8,439 | 6,762 | 6,000 |
| Guarantees | 5,197 | 3,186 | 1,800 |
| Upgrade | 0 | 734 | 800 |
| Reference: configuration, benchmarks, comparison, known issues | 9,227 | 8,118 | 5,000 |
| Internals | 25,319 | 8,758 | 10,000 |
| All pages of `docs/` | 66,990 | 40,754 | 38,000, with the new features |
| `README.md` | 1,128 | 776 | 700 |
| `CHANGELOG.md` | 7,805 | 4,133 | |

Outside the upgrade page and the changelog, the pages named an old release 45 times. The 15 that remain are in `benchmarks.md`,
which has to say what was measured.

| Cut | Where it is now |
|---|---|
| Byte layouts, the scenario keys, the time protocol, and the function behind each safety rule | The documentation of the module that implements each |
| The rules of optional methods, the options of commands, and the mechanisms that only affect speed | Rustdoc and `--help` had them already. |
| Limits and bugs of old data | `upgrade.md` |
| Limits that both `guarantees.md` and `known-issues.md` stated | One of the two |
| The lists of single fixes of earlier releases, steps that a later release made obsolete, and old figures of Go, Java and the embedded store | Commit `cc51f048` |

What remains above the budget is mostly the examples that tests run (3,500 words of code), the result codes, the configuration keys, the open bugs,
and the limits of the promises. Dropping a limit would widen its promise.

A script compared every name and option in backticks, every symptom and every link with the source, and the shell examples of `ledger.md`,
`payments.md` and `access.md` were run. That and a comparison with `0230f188` found these errors:

- The changelog listed groups and `stages` under `0230f188`, which has neither.
- The example of `access.md` withdrew its own permission before its last command.
- `testing.md` counted about 200 planted bugs, and there are 254.

## An earlier attempt

The goal for `docs/` was then 35,000 words, to be reached by saying each thing once and not by compressing sentences. **It was missed.**
One reader (a model that had not seen the source) made both checks and the edits.

### What was cut

| Words by `wc -w`, with code and table markup | At `252d3a8a` | After |
|---|--:|--:|
| The user's pages | 27,232 | 26,841 |
| Benchmarks and comparison | 1,933 | 2,114 |
| The three formats | 12,089 | 7,617 |
| Other internals | 14,435 | 13,271 |
| All of `docs/` | 55,689 | 49,843 |

Nearly all of the gain came from text that restated the source: byte layouts of `repr(C)` structures, the fields of the benchmark's report,
the documentation of `StateMachine`, and tables of commands that `--help` prints. Such copies also go stale. The table of the ledger's
chunks lacked kind 0. Upgrade steps moved to the changelog. Commit `252d3a8a` has the removed tables.

The guess that the user's pages repeat each other at length was wrong. A comparison of all pairs of sentences on different pages, by the
cosine of their weighted words, found no repeated section among the 70 closest pairs. Those were single sentences, such as a warning
beside the command that needs it, or unrelated. `guarantees.md` grew, because its compressed sentences were written out.
`known-issues.md` now has one item for each bug, where a table cell had up to six.

| Further cut | Why it was not made |
|---|---|
| The limits in `guarantees.md` | A promise without its limit is stronger than what the system keeps. |
| The records and rules in `ledger-format.md` | The two reference ledgers are written from the manual, so that they share no error with the implementation. |
| The encoding of values, and the plain log's blocks | They are released formats, and no structure defines them. |
| Moving the internals out of `docs/` | It would change the count and nothing else. |

### The README and the tutorial

The reader followed both in a new clone of `252d3a8a`, with four build jobs and with the tutorial's data on tmpfs. It read both pages before
any source. The tutorial, the README's example, the demo and both installations worked as written. The README's command for all tests was not run.
The tutorial passed again at `010daad7`, where it adds `vsrlog-cli` without default features.
Every shell example of `ledger.md`, `payments.md`, `operations.md` and `configuration.md` also succeeded. These gaps are corrected:

- The tutorial stated no disk space. Its three data directories took 1.2 GB after two requests.
- It named only UDP ports, and the replicas also listen on the TCP ports with those numbers.
- `init` suggests `kv cluster`, and the tutorial started the replicas in another way without saying why.
- It did not say that all commands need one shell, or where the columns of `status` are explained.
- The README did not say that the demo first builds for minutes. That took 7.5 minutes on a busy machine.

### The safety rules

The reader compared each of the 54 rules of `protocol.md` with the bodies of the functions that it names, after the replica had been divided
into parts. This was a search for the enforcing code and not a proof, and it followed only some of the calls. Every rule was found.

| Where the rule is | Count | Rules |
|---|--:|---|
| One function | 40 | |
| Several functions of one file | 4 | 12, 18, 34, 37 |
| Several files, each with another part of the rule | 8 | 6, 8, 9, 17, 21, 22, 41, 46 |
| One predicate, which each path to a client tests separately | 2 | 51, 54 |

The last two are the weakest, because a new path to a client could omit `can_serve_requests` or `ReplayCheck::is_finished`.

A check of names had passed, because every named function exists. Reading the bodies found six errors in the page, and none in the code:

| Rule | Error |
|---|---|
| 11, 17, 52 | The page named a caller of the function that has the condition. |
| 18 | It omitted `find_verification_op`, which counts the responses. |
| 43 | It omitted that the log before a reset is trimmed too. |
| 54 | It named `reserve_read`, which does not test the replay. Its caller `handle_read` does. |
