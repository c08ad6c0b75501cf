pub(super) mod acknowledgements;
pub(super) mod batch_timer;
pub(super) mod bodies;
pub(super) mod body_receipts;
pub(super) mod forwarding;
