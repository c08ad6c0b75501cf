//! A replicated, ordered, durable log on Viewstamped Replication.
