pub(super) mod clock;
pub(super) mod log_time;
mod service_time;
pub(super) mod steady_clock;
pub(super) mod timers;
