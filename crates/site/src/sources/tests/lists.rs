//! A site's list and the leader's copy of it.

use safezone_protocol::source_lists::{Question, SiteList, pack, unpack};
use safezone_protocol::{InputHealth, LogId, SiteId, SiteView};

use super::*;

struct Link {
    copy: SiteList,
    log: LogId,
    lost_through: Option<Tick>,
    questions: usize,
    /// Every so many messages, one is lost.
    loses_every: usize,
}

impl Link {
    fn new() -> Self {
        Self {
            copy: SiteList::default(),
            log: LogId(1),
            lost_through: None,
            questions: 0,
            loses_every: usize::MAX,
        }
    }

    fn exchange(&mut self, rig: &mut Rig) {
        let view = SiteView {
            present: true,
            log: Some(self.log),
            lost_through: self.lost_through,
            input: Some(InputHealth { sources: rig.summary, ..InputHealth::default() }),
            ..SiteView::unheard(SiteId(0))
        };
        let Some((question, _)) = self.copy.poll(rig.now(), &view) else { return };
        self.questions += 1;
        let answer = pack(&rig.sources.answer(rig.tick, unpack(&pack(&question)).unwrap()));
        if !self.questions.is_multiple_of(self.loses_every) {
            self.copy.handle_answer(unpack(&answer).unwrap());
        }
    }

    fn serve(&mut self, rig: &mut Rig, seconds: u64, servers: std::ops::Range<u32>) {
        for _ in 0..seconds {
            rig.serve(1, servers.clone());
            self.exchange(rig);
        }
    }

    fn assert_same_as(&self, rig: &Rig) {
        let own = Vec::from_iter(rig.sources.by_name.iter().map(|(name, it)| (name, it.listed)));
        assert_eq!(Vec::from_iter(self.copy.listed()), own);
    }

    /// As after a takeover.
    fn reload(&mut self) {
        self.copy = serde_json::from_str(&serde_json::to_string(&self.copy).unwrap()).unwrap();
    }
}

#[test]
fn the_leader_follows_a_list_of_several_pages_on_a_lossy_link_and_asks_nothing_while_it_is_calm() {
    let (mut rig, mut link) = (Rig::new(COUNT), Link { loses_every: 3, ..Link::new() });
    for servers in [0..300, 20..310] {
        link.serve(&mut rig, 20, servers.clone());
        link.assert_same_as(&rig);
        let asked = link.questions;
        link.reload();
        link.serve(&mut rig, 10, servers);
        assert_eq!(link.questions, asked);
    }
    (0..20).for_each(|n| assert!(rig.sources.retire(&format!("web-{n}"))));
    link.serve(&mut rig, 10, 20..310);
    link.assert_same_as(&rig);
}

#[test]
fn a_site_on_a_new_or_an_old_disk_waits_for_a_source_that_only_the_store_knows() {
    for (dead, is_new_log, is_safe) in [(1, true, true), (150, true, false), (150, false, false)] {
        let (mut rig, mut link) = (Rig::new(COUNT), Link { loses_every: 4, ..Link::new() });
        link.serve(&mut rig, 20, 0..300);
        link.serve(&mut rig, 20, dead..300);
        rig.disk = None;
        rig.restart(10);
        (link.log, link.lost_through) = (LogId(1 + u64::from(is_new_log)), Some(rig.tick));
        link.reload();
        link.serve(&mut rig, 90, dead..300);
        assert_eq!((rig.names().len(), rig.is_safe()), (300, is_safe), "{dead}");
        link.assert_same_as(&rig);
        link.serve(&mut rig, 10, 0..300);
        assert_eq!((rig.names().len(), rig.is_safe()), (300, true), "{dead}");
    }
}

#[test]
fn a_retirement_outlasts_a_takeover_and_a_kill_of_the_site() {
    let (mut rig, mut link) = (Rig::new(COUNT), Link::new());
    link.serve(&mut rig, 10, 0..2);
    link.serve(&mut rig, 10, 1..2);
    assert!(!link.copy.retire("web-7", rig.tick) && link.copy.retire("web-0", rig.tick));
    assert_eq!(link.copy.listed().count(), 1);
    link.reload();
    link.exchange(&mut rig);
    assert_eq!(rig.names(), ["web-1"]);
    rig.restart(0);
    assert_eq!(rig.names(), ["web-0", "web-1"]);
    link.serve(&mut rig, 5, 1..2);
    assert_eq!((rig.names(), rig.is_safe(), link.copy.retiring.len()), (vec!["web-1"], true, 0));
}

#[test]
fn a_source_that_is_retired_while_it_lives_is_listed_again() {
    let (mut rig, mut link) = (Rig::new(COUNT), Link::new());
    link.serve(&mut rig, 10, 0..2);
    link.copy.retire("web-0", rig.tick);
    link.serve(&mut rig, 10, 0..2);
    assert_eq!(link.copy.listed().count(), 2);
    link.assert_same_as(&rig);
}

#[test]
fn a_site_whose_list_is_damaged_gone_or_old_is_not_safe_until_it_has_the_stores_back() {
    for (dead, is_safe) in [(0, true), (1, true), (150, false)] {
        for disk in 0..3 {
            let (mut rig, mut link) = (Rig::new(COUNT), Link { loses_every: 4, ..Link::new() });
            link.serve(&mut rig, 5, 200..300);
            let old = rig.disk.clone();
            link.serve(&mut rig, 20, 0..300);
            link.serve(&mut rig, 20, dead..300);
            rig.disk = [Some(vec![0; 64]), None, old][disk].take();
            rig.restart(0);
            // A question from before the restart must not make the short list the store's.
            let stale = Question { withholds_copy: true, ..Question::default() };
            for _ in 0..2 {
                rig.serve(2, dead..300);
                assert!(!rig.is_safe() && !rig.sources.answer(rig.tick, stale.clone()).is_saved);
                rig.restart(0);
            }
            link.serve(&mut rig, 30, dead..300);
            assert_eq!((rig.names().len(), rig.is_safe()), (300, is_safe), "{dead} on disk {disk}");
            link.assert_same_as(&rig);
        }
    }
}

#[test]
fn a_site_that_has_lost_an_empty_list_is_safe_again_with_any_leader() {
    for is_earlier_leader in [false, true] {
        let (mut rig, mut link) = (Rig::new(COUNT), Link::new());
        rig.disk = Some(Vec::new());
        rig.restart(0);
        rig.step();
        assert!(!rig.is_safe());
        if is_earlier_leader {
            let mut question = pack(&Question::default());
            question.0.truncate(question.0.len() - 2);
            rig.sources.answer(rig.tick, unpack(&question).unwrap());
        } else {
            link.exchange(&mut rig);
        }
        rig.step();
        assert!(rig.is_safe());
    }
}

#[test]
fn a_new_disk_that_meets_its_leader_only_after_a_window_waits_for_the_list() {
    for is_late in [false, true] {
        let (mut rig, mut link) = (Rig::new(COUNT), Link::new());
        rig.sources.expect_leader();
        rig.serve(if is_late { 70 } else { 5 }, 0..2);
        rig.sources.meet_leader();
        rig.serve(60, 0..2);
        assert_eq!(rig.is_safe(), !is_late);
        link.serve(&mut rig, 3, 0..2);
        assert!(rig.is_safe());
    }
}
