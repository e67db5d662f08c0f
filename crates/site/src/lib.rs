//! The site daemon: ingest, log, window and uplink.
