pub(super) mod local_reads;
pub(super) mod read_budget;
pub(super) mod reads;
