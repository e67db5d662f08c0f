//! The kernel, which alone decides a status and vouches for it.

#![allow(dead_code, reason = "the leader does not use it yet")]

pub(crate) mod alert;
