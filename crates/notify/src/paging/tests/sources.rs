//! The tickets of sources that lag.

use super::*;
use crate::LaggingSource;

fn lagging(names: &[&str]) -> Vec<LaggingSource> {
    names
        .iter()
        .map(|name| LaggingSource { site: SiteId(0), name: (*name).into(), is_awaited: false })
        .collect()
}

const OPENS: &str = "+SafezoneSourceLagging oslo";
const CLOSES: &str = "-SafezoneSourceLagging oslo";

#[test]
fn each_source_that_lags_for_a_while_has_one_ticket_through_a_takeover_and_its_sites_absence() {
    let mut story = Story::new("");
    story.lagging_sources = lagging(&["brief", "web-1", "web-2"]);
    story.expect(0, "", &[]);
    story.lagging_sources = lagging(&["web-1", "web-2"]);
    story.expect(5, "", &[OPENS, OPENS]);
    story = story.successor(6);
    story.lagging_sources = lagging(&["web-1", "web-2", "while-the-site-is-away"]);
    story.oslo.present = false;
    story.expect(6, "", &[]);
    story.expect(20, "", &["+SafezoneSiteMissing oslo"]);
    (story.lagging_sources, story.oslo.present) = (lagging(&["web-2"]), true);
    story.expect(30, "", &[CLOSES, "-SafezoneSiteMissing oslo"]);
}
