//! Serving HTTP.

mod body;
mod dry_run;
mod error;
mod operations;
mod origin;
mod server;
mod unread;

pub use dry_run::refuse_dry_run;
pub(crate) use error::ErrorBody;
pub use error::{ApiError, is_withheld};
pub use operations::{fixed_json, operations};
pub use server::Server;
pub use unread::{Holds, Kept, Unread};

pub use crate::Scope;
