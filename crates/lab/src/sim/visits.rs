//! What else could have been learnt whenever a replica answered a poll: any one group's status, and what is paged.
//!
//! Both come from the product's own code. They are worked out after the run, so they cannot change its course, and the
//! checker can say which of thousands of groups are worth asking for.

use std::sync::Arc;

use safezone_coordinator::json::RuleStatus;
use safezone_coordinator::news_for_pager;
use safezone_notify::{Kind, PagingState};
use safezone_protocol::{Group, View};
use safezone_store::record::Stamp;
use safezone_store::{Leased, LocalCopy};

use crate::promises::{Page, Question};

const RECEIVER: &str = "on-call";

/// What a replica held when it answered a poll.
pub struct Visit {
    pub at_ms: u64,
    pub copy: Arc<LocalCopy>,
    pub view: Arc<View>,
    pub is_leader: bool,
}

/// The answer of `GET /v1/rules/NAME/group`, had it been asked together with a poll.
pub fn look_up(visits: &[Visit], question: Question) -> Option<RuleStatus> {
    let Visit { copy, view, .. } =
        visits.get(visits.partition_point(|visit| visit.at_ms < question.at_ms))?;
    let served = Leased { view, copy }.rules().find(|served| served.rule.name == question.rule)?;
    let names = question.group.iter().map(|(name, _)| name);
    names.eq(&served.rule.by_names).then(|| served.look_up(&Group(question.group.into())))?
}

/// The pages about rules and groups. One paging state serves all leaders, as if each handed it on without loss.
pub fn pages(visits: &[Visit]) -> Vec<Page> {
    let (mut paging, mut known, mut pages) = (PagingState::default(), Stamp::default(), Vec::new());
    paging.set_receivers([RECEIVER]);
    for Visit { at_ms, copy, is_leader, .. } in visits {
        if copy.stamp <= known {
            continue;
        }
        let before = paging.epoch();
        let news = news_for_pager(&**copy, before);
        // The pager reads the leader's copy. A standby's can stand for that only if it lacks no change.
        if news.has_gap && !is_leader {
            continue;
        }
        known = copy.stamp;
        paging.catch_up(*at_ms, news);
        for page in paging.undelivered(RECEIVER).unwrap_or_default() {
            paging.delivered(RECEIVER, page.number);
            let alert = page.alert;
            // A page that an edit caused has the evidence of an earlier change.
            let epoch = Some(alert.evidence.epoch).filter(|epoch| *epoch > before).unwrap_or(page.epoch);
            pages.extend((alert.kind == Kind::Crossing).then(|| Page {
                at_ms: *at_ms,
                epoch: epoch.0,
                rule: alert.labels["rule"].to_owned(),
                group: alert.group.to_map(),
                labels: alert.labels.to_map(),
                is_firing: alert.ends_at_unix_ms.is_none(),
            }));
        }
    }
    pages
}
