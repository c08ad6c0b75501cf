pub(super) mod admission;
mod awaited_data;
pub(super) mod drain_window;
pub(super) mod entry_point;
pub(super) mod fair_queue;
pub(super) mod flow_control;
pub(super) mod recommendation;
pub(super) mod sessions;
pub(super) mod validation;
