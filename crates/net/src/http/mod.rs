//! Serving HTTP.

mod body;
mod error;
mod operations;
mod origin;
mod server;
mod unread;

pub use error::ApiError;
pub(crate) use error::ErrorBody;
pub use operations::{fixed_json, operations};
pub use server::Server;
pub use unread::{Holds, Kept, Unread};

pub use crate::Scope;
