//! The fields that we use of etcd's v3 messages, with the numbers that `etcdserverpb/rpc.proto` gives them.
//!
//! They are written out so that the build needs no `protoc`.

use bytes::Bytes;
use prost::{Message, Oneof};

#[derive(Clone, PartialEq, Message)]
pub struct RangeRequest {
    #[prost(bytes = "bytes", tag = "1")]
    pub key: Bytes,
    #[prost(bytes = "bytes", tag = "2")]
    pub range_end: Bytes,
    #[prost(int64, tag = "3")]
    pub limit: i64,
    /// The member answers from what it has, without asking a majority.
    #[prost(bool, tag = "7")]
    pub serializable: bool,
    #[prost(bool, tag = "8")]
    pub keys_only: bool,
}

impl RangeRequest {
    /// A linearizable read of one key.
    pub fn of(key: impl Into<Bytes>) -> Self {
        Self { key: key.into(), ..Self::default() }
    }
}

#[derive(Clone, PartialEq, Message)]
pub struct RangeResponse {
    #[prost(message, optional, tag = "1")]
    pub header: Option<Header>,
    #[prost(message, repeated, tag = "2")]
    pub pairs: Vec<Pair>,
    #[prost(bool, tag = "3")]
    pub more: bool,
}

#[derive(Clone, PartialEq, Message)]
pub struct Header {
    #[prost(uint64, tag = "1")]
    pub cluster_id: u64,
    #[prost(int64, tag = "3")]
    pub revision: i64,
    #[prost(uint64, tag = "4")]
    pub raft_term: u64,
}

#[derive(Clone, PartialEq, Message)]
pub struct Pair {
    #[prost(bytes = "bytes", tag = "1")]
    pub key: Bytes,
    #[prost(bytes = "bytes", tag = "5")]
    pub value: Bytes,
}

#[derive(Clone, PartialEq, Message)]
pub struct TxnRequest {
    #[prost(message, repeated, tag = "1")]
    pub conditions: Vec<Compare>,
    #[prost(message, repeated, tag = "2")]
    pub success: Vec<RequestOp>,
    #[prost(message, repeated, tag = "3")]
    pub failure: Vec<RequestOp>,
}

#[derive(Clone, PartialEq, Message)]
pub struct TxnResponse {
    #[prost(message, optional, tag = "1")]
    pub header: Option<Header>,
    #[prost(bool, tag = "2")]
    pub succeeded: bool,
    #[prost(message, repeated, tag = "3")]
    pub responses: Vec<ResponseOp>,
}

#[derive(Clone, PartialEq, Message)]
pub struct ResponseOp {
    #[prost(message, optional, tag = "1")]
    pub range: Option<RangeResponse>,
}

#[derive(Clone, PartialEq, Message)]
pub struct Compare {
    #[prost(int32, tag = "1")]
    result: i32,
    #[prost(int32, tag = "2")]
    target: i32,
    #[prost(bytes = "bytes", tag = "3")]
    key: Bytes,
    #[prost(oneof = "Operand", tags = "4, 7")]
    operand: Option<Operand>,
}

#[derive(Clone, PartialEq, Oneof)]
enum Operand {
    #[prost(int64, tag = "4")]
    Version(i64),
    #[prost(bytes = "bytes", tag = "7")]
    Value(Bytes),
}

/// How a key's value must compare with the one that is given.
#[derive(Clone, Copy)]
pub enum Is {
    Equal = 0,
    Greater = 1,
    Less = 2,
}

impl Compare {
    const VERSION: i32 = 0;
    const VALUE: i32 = 3;

    pub fn absent(key: String) -> Self {
        let operand = Some(Operand::Version(0));
        Self { result: Is::Equal as i32, target: Self::VERSION, key: key.into(), operand }
    }

    pub fn value(key: String, is: Is, value: String) -> Self {
        let operand = Some(Operand::Value(value.into()));
        Self { result: is as i32, target: Self::VALUE, key: key.into(), operand }
    }
}

/// Exactly one field is set.
#[derive(Clone, PartialEq, Message)]
pub struct RequestOp {
    #[prost(message, optional, tag = "1")]
    range: Option<RangeRequest>,
    #[prost(message, optional, tag = "2")]
    put: Option<KeyRequest>,
    #[prost(message, optional, tag = "3")]
    delete: Option<KeyRequest>,
}

/// A request to put, to delete or to watch. Only the first has a value.
#[derive(Clone, PartialEq, Message)]
struct KeyRequest {
    #[prost(bytes = "bytes", tag = "1")]
    key: Bytes,
    #[prost(bytes = "bytes", tag = "2")]
    value: Bytes,
}

impl RequestOp {
    pub fn get(key: String) -> Self {
        Self { range: Some(RangeRequest::of(key)), ..Self::default() }
    }

    pub fn put(key: String, value: impl Into<Bytes>) -> Self {
        Self { put: Some(KeyRequest { key: key.into(), value: value.into() }), ..Self::default() }
    }

    pub fn delete(key: String) -> Self {
        Self { delete: Some(KeyRequest { key: key.into(), value: Bytes::new() }), ..Self::default() }
    }
}

#[derive(Clone, PartialEq, Message)]
pub struct CompactionRequest {
    #[prost(int64, tag = "1")]
    pub revision: i64,
}

#[derive(Clone, PartialEq, Message)]
pub struct WatchRequest {
    #[prost(message, optional, tag = "1")]
    create: Option<KeyRequest>,
}

impl WatchRequest {
    pub fn of(key: String) -> Self {
        Self { create: Some(KeyRequest { key: key.into(), value: Bytes::new() }) }
    }
}
