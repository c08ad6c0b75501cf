# An import paid a row twice after an equal row was corrected

## Problem

A file had the row `2,3,100` twice, with a credit to account 2 between them. The first was declined, and the second succeeded. After the first was
corrected, as the manual advises, the repetition paid the second again. A test of the command against three replicas showed a balance of 300 instead of 200.

The id of a row is the hash of its values plus its ordinal among equal rows. The correction gave the second row the ordinal 1, whose id had failed, so it moved on to a new attempt.

## Options

| Option | Why not, or why |
|---|---|
| The line number in the id | An inserted or deleted line would pay all later rows again. |
| Refusing equal rows | Two equal fees or payments in one file are common. |
| Looking up the ordinals beyond those of the file | Chosen. Each success among them counts for one equal row that would move on to a new attempt. It adds lookups only for those rows. |

If the history of such an ordinal is deleted, its outcome is unknown, and the row fails with `id_history_deleted`.
