//! Leaves bookmarks with the sites, and asks for them after a cold start. They tell the latest store from a backup.

use std::time::Duration;

use safezone_protocol::Bookmarks;
use tokio::time::{Instant, sleep, timeout_at};

use crate::session::Session;
use crate::{STEP, Source};

/// The least time between two bookmarks, which bounds the messages that a storm's recovery costs.
const LEAVE_EVERY: Duration = Duration::from_secs(1);

/// Sites that can reach a coordinator have dialled it this long after its start.
const DIALLED_WITHIN: Duration = Duration::from_millis(1500);

/// Those that are linked have answered after this long.
const ANSWER_WITHIN: Duration = Duration::from_millis(250);

/// What the sites say, once enough have answered or all have had time to. The process `started` then.
pub(crate) async fn gather(source: &impl Source, started: Instant) -> Bookmarks {
    let mut bookmarks = Bookmarks::default();
    let asking = async {
        bookmarks = source.bookmarks(true).await;
        while !bookmarks.are_enough {
            sleep(STEP).await;
            bookmarks = source.bookmarks(false).await;
        }
    };
    let _ = timeout_at((started + DIALLED_WITHIN).max(Instant::now() + ANSWER_WITHIN), asking).await;
    bookmarks
}

impl<S: Source> Session<'_, S> {
    pub async fn keep_leaving_bookmarks(&self) {
        let mut latest = self.bookmark.subscribe();
        latest.mark_changed();
        while latest.changed().await.is_ok() {
            let Some(bookmark) = *latest.borrow_and_update() else { continue };
            if !self.source.leave_bookmark(bookmark).await {
                latest.mark_changed();
            }
            sleep(LEAVE_EVERY).await;
        }
    }
}
