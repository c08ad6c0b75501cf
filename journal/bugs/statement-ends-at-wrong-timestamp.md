# Statements and past totals stopped at a wrong or lost timestamp

## Problem

Statements, `trial-balance`, `export-accounts` and `balance` converted a time to an op with the search of exports. That search errs toward an early op, which is safe for
the start of an export, and wrong for an end. Two cases gave wrong answers with exit code 0:

- One transfer executed while the clocks were a year ahead, and `reset-time` followed. Each time of the next year then mapped to that transfer. A month's statement was empty, and
  a trial balance showed 1 instead of 15.
- A time among transfers of release 0.1.0 without timestamps mapped to op 1, so a balance was 0 instead of 199.

## Options

| Option | Why not, or why |
|---|---|
| Select each row by its own timestamp | Running balances and totals need consecutive ops. |
| End after the last transfer with an earlier timestamp | Equivalent to the next option, but for writes without transfers. It needs a search in each stretch between resets. |
| Search from the latest reset to that time or an earlier one | Chosen. A reset states that all earlier ops have executed by its time. Consecutive statements have each transfer once. |

The read `find_time_boundary` does that, and fails if the answer depends on a lost timestamp. A reset to a time that is wrongly in the past is trusted too: the earlier transfers
then count as before that time.

A page also took `first_available_op` from the last step of its search. After a concurrent deletion, it then claimed to lack rows that it had. It now uses the first step.
