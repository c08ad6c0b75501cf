pub(super) mod acknowledgements;
mod backoff_period;
pub(super) mod batch_timer;
pub(super) mod bodies;
pub(super) mod body_receipts;
pub(super) mod client_copies;
pub(super) mod forwarding;
