//! Request bodies to batches of records.
