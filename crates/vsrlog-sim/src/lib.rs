//! The deterministic simulator and model checks of vsrlog.
