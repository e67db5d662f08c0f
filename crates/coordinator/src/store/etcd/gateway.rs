//! One etcd member, through its JSON gateway.

use std::time::Duration;

use anyhow::bail;
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer};
use serde_json::{Value, json};

/// Nobody waits this long for an answer. It only bounds how many hung calls there can be.
const CALL_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone)]
pub struct Member {
    pub url: String,
    http: reqwest::Client,
}

/// The gateway leaves out every field that has its default value.
#[derive(Debug, Default, Deserialize)]
#[serde(default)]
pub struct Range {
    pub header: Header,
    pub kvs: Vec<Pair>,
    pub more: bool,
}

#[derive(Debug, Default, Deserialize)]
#[serde(default)]
pub struct Header {
    /// A number, which the gateway quotes.
    pub revision: String,
}

#[derive(Debug, Default, Deserialize)]
#[serde(default)]
pub struct Pair {
    #[serde(deserialize_with = "decode")]
    pub key: Vec<u8>,
    #[serde(deserialize_with = "decode")]
    pub value: Vec<u8>,
}

#[derive(Debug, Default, Deserialize)]
#[serde(default)]
pub struct Txn {
    pub succeeded: bool,
    pub responses: Vec<TxnStep>,
}

#[derive(Debug, Default, Deserialize)]
#[serde(default)]
pub struct TxnStep {
    pub response_range: Range,
}

pub fn encode(bytes: impl AsRef<[u8]>) -> String {
    BASE64_STANDARD.encode(bytes)
}

fn decode<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<u8>, D::Error> {
    BASE64_STANDARD.decode(String::deserialize(deserializer)?).map_err(serde::de::Error::custom)
}

impl Member {
    pub fn new(url: &str, http: reqwest::Client) -> Self {
        Self { url: url.trim_end_matches('/').to_owned(), http }
    }

    /// Reads a range of keys.
    ///
    /// The call runs to its end even if it is dropped, so that its connection goes back to the pool. Otherwise every
    /// attempt that loses a race costs a new connection, and those alone can keep a slow member slow.
    pub async fn range(&self, request: &Value) -> anyhow::Result<Range> {
        let (member, request) = (self.clone(), request.clone());
        tokio::spawn(async move { member.call("kv/range", &request).await }).await?
    }

    /// Calls a method, such as `kv/txn`.
    pub async fn call<T: DeserializeOwned>(&self, method: &str, request: &Value) -> anyhow::Result<T> {
        let response = self.post(method, request).timeout(CALL_TIMEOUT).send().await?;
        let status = response.status();
        if !status.is_success() {
            bail!("{} answered {status}: {}", self.url, response.text().await?);
        }
        Ok(response.json().await?)
    }

    /// A response that has a chunk once the watch has begun, and then another after each write to `key`.
    pub async fn watch(&self, key: &str) -> anyhow::Result<reqwest::Response> {
        let request = json!({"create_request": {"key": encode(key)}});
        let response = tokio::time::timeout(CALL_TIMEOUT, self.post("watch", &request).send());
        Ok(response.await??.error_for_status()?)
    }

    fn post(&self, method: &str, request: &Value) -> reqwest::RequestBuilder {
        self.http.post(format!("{}/v3/{method}", self.url)).json(request)
    }
}
