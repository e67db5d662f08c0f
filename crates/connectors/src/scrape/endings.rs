//! Whether a page has been cut short, as one is that is served from a file while that is written.
//!
//! A number that has lost its last digits would pass for a reset, and the next page would count the whole past.

use anyhow::ensure;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::exposition::Page;
use super::increases::Counters;

/// How an exporter ends its pages.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Endings {
    /// Whether it ends its last line, as the format requires, once it has sent a page.
    ends_lines: Option<bool>,
    /// The number of lines and the hash of the last page, if that was refused.
    #[serde(skip)]
    refused: Option<(usize, u64)>,
}

impl Endings {
    /// Refuses a page that has lost both its last newline and some of what had been counted. Two such pages with the same
    /// lines and other numbers are from an exporter that has changed, so counting begins afresh.
    pub fn check(&mut self, text: &str, page: &Page, counters: &mut Counters) -> anyhow::Result<()> {
        let refused = self.refused.take();
        match (self.ends_lines, text.trim_end_matches([' ', '\t']).ends_with('\n')) {
            _ if text.is_empty() => {}
            (Some(true), false) if !counters.has_lost(page) => {}
            (Some(true), false) => {
                let (lines, hash) = (text.lines().count(), xxh3_64(text.as_bytes()));
                self.refused = Some((lines, hash));
                ensure!(refused.is_some_and(|it| it.0 == lines && it.1 != hash), "the page is cut short");
                (self.ends_lines, *counters) = (Some(false), Counters::default());
            }
            (Some(false), true) => (self.ends_lines, *counters) = (Some(true), Counters::default()),
            (_, is_ended) => self.ends_lines = Some(is_ended),
        }
        Ok(())
    }
}
