mod catch_up;
pub(super) mod range_fetcher;
pub(super) mod range_server;
pub(super) mod repair;
pub(super) mod salvage;
pub(super) mod scrubber;
