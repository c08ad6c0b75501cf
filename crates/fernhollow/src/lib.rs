//! A replicated payments ledger on vsrlog.
