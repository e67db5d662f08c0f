//! One member of a pair.
//!
//! Every input only notes a fact. [`Member::settle`] then works out the role from the facts, so their order does not matter.

use std::collections::VecDeque;

use super::{Announcement, Ask, Disk, Feed, InSyncSet, MemberId, Role, Saved, Wish, Word};

/// What the caller must do. Each must be finished before the next is begun, and all before a [`Word`] or an [`Ask`] is sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Output {
    /// Make this durable.
    Save(Saved),
    /// Recover the log and take batches, in this set's tenure.
    Serve(InSyncSet),
    /// Acknowledge and seal nothing more.
    StopServing,
    /// Whether every acknowledgement and seal needs the partner, even while there is no link to it.
    Await(bool),
    /// Bring the partner's disk level with this one, call [`Member::handle_level`], and keep it so until the link goes down.
    Feed,
    /// Write what the partner sends, until the link goes down.
    Follow,
    /// Close the link, and write nothing more that came by it.
    CloseLink,
}

/// What a member knows of the coordinators' store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Store {
    /// No coordinator is linked.
    Unreachable,
    /// It has not been heard to hold this member's set, or has been restored since it committed that.
    Unconfirmed,
    Confirmed,
}

/// A member's part in its pair.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Member {
    own: Word,
    /// The partner's last word on the link that is up.
    partner: Option<Word>,
    /// The disk whose log this process has found to be no longer than its own. Until then its own may be an old copy.
    compared: Option<Disk>,
    /// See [`Self::with_acknowledged`].
    acknowledged: u64,
    /// See [`Self::being_its_former_disk`].
    is_former_disk: bool,
    /// Whether this process was serving as a lone site when it became a member.
    was_lone: bool,
    store: Store,
    /// Whether the partner has had its time, since the start or the last link.
    has_waited: bool,
    /// Whether the partner is active, and cannot do its job.
    is_partner_failing: bool,
    unused_id: u64,
    outputs: VecDeque<Output>,
}

impl Member {
    /// A process that has started on a disk whose log ends at `position`. `unused_id` is random.
    pub fn new(saved: Saved, position: u64, unused_id: u64) -> Self {
        Self {
            own: Word { saved, position, role: Role::Starting, is_leaving: false },
            partner: None,
            compared: None,
            acknowledged: 0,
            is_former_disk: false,
            was_lone: false,
            store: Store::Unreachable,
            has_waited: false,
            is_partner_failing: false,
            unused_id,
            outputs: VecDeque::new(),
        }
    }

    /// Its log shows that the batches up to this position were acknowledged. That is all but the last group, since a group
    /// is written only once the one before has been.
    #[must_use]
    pub fn with_acknowledged(self, position: u64) -> Self {
        Self { acknowledged: position, ..self }
    }

    /// Whether the directory is the very [disk that it was](Saved::former), and has left the set only because it is damaged.
    #[must_use]
    pub fn being_its_former_disk(self, is_former_disk: bool) -> Self {
        Self { is_former_disk, ..self }
    }

    /// Its log ends here now. Call it before each other input.
    pub fn set_position(&mut self, position: u64) {
        self.own.position = position;
    }

    /// The partner has spoken. A process in this member's own place is no partner.
    pub fn handle_partner(&mut self, word: Word) {
        if word.saved.disk.member != self.own.saved.disk.member {
            self.change(|member| {
                member.partner = Some(word);
                // The partner's set may be from before the site was a lone one. Only the store can tell.
                if !(member.was_lone && member.own.saved.generation() == InSyncSet::FIRST) {
                    word.saved.set.into_iter().for_each(|set| member.adopt(set));
                }
            });
        }
    }

    /// The link has gone down, and nothing more that came by it will be written.
    pub fn handle_link_down(&mut self) {
        self.change(Self::forget_link);
    }

    /// The partner has not come in time.
    pub fn handle_waited(&mut self) {
        self.change(|member| {
            member.has_waited = true;
            member.end_start();
        });
    }

    /// This process is serving as a lone site, so it has nothing to wait for.
    pub fn go_on_from_lone_site(&mut self) {
        self.was_lone = true;
        self.handle_waited();
    }

    /// Whether the partner cannot write its log, or is about to stop.
    pub fn set_partner_failing(&mut self, is_failing: bool) {
        self.is_partner_failing = is_failing;
    }

    /// A coordinator has spoken.
    pub fn handle_announcement(&mut self, announcement: Announcement) {
        if announcement.era >= self.own.saved.era {
            self.change(|member| {
                announcement.set.into_iter().for_each(|set| member.adopt(set));
                let saved = &mut member.own.saved;
                saved.era = announcement.era;
                let is_stored = announcement.set == saved.set && saved.generation() > saved.era;
                member.store = if is_stored { Store::Confirmed } else { Store::Unconfirmed };
                member.end_start();
            });
        }
    }

    /// The last link to a coordinator has gone down.
    pub fn handle_cut_off(&mut self) {
        self.store = Store::Unreachable;
    }

    /// The partner's disk has all that this one has, and every later batch and seal waits for it.
    pub fn handle_level(&mut self) {
        if self.own.role == Role::Active(Feed::Copying) {
            self.change(|member| member.own.role = Role::Active(Feed::Level));
        }
    }

    /// The process is to stop. An active member should have finished its batches.
    pub fn leave(&mut self) {
        self.change(|member| member.own.is_leaving = true);
    }

    /// The next thing to do.
    pub fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    /// What to tell the partner, when the link comes up and after each change.
    pub fn word(&self) -> Word {
        self.own
    }

    /// The partner's last word, while the link is up.
    pub fn partner(&self) -> Option<Word> {
        self.partner
    }

    /// What to ask of the coordinators, again and again until it changes.
    pub fn ask(&self) -> Option<Ask> {
        let wish = self.wish().or((self.store == Store::Unconfirmed).then_some(Wish::Confirm))?;
        Some(Ask { word: self.own, wish })
    }

    fn wish(&self) -> Option<Wish> {
        let Word { saved, position, role, is_leaving } = self.own;
        let wants_lead = match (role, self.partner) {
            _ if is_leaving => false,
            (Role::Starting, _) => false,
            (Role::Active(Feed::Level), Some(partner)) if !partner.is_leaving => {
                return saved.invited.map(Wish::Add);
            }
            (Role::Active(_), _) => saved.awaited().is_some() && self.has_waited,
            (_, None) => self.has_waited,
            (_, Some(Word { role: Role::Active(_), .. })) => self.is_partner_failing && saved.is_in_sync(),
            // The partner has yet to take its former place, or to give that up.
            (_, Some(partner)) if self.outranks(partner, self.own) => false,
            (_, Some(partner)) if partner.is_leaving => true,
            (_, Some(partner)) if partner.saved.may_serve() => false,
            // If neither is in sync, an operator must accept a loss, and the longer log has the smaller one.
            (_, Some(Word { saved: other, position: other_position, .. })) => {
                (saved.is_in_sync(), position, other.disk.member)
                    > (other.is_in_sync(), other_position, saved.disk.member)
            }
        };
        wants_lead.then_some(Wish::Lead)
    }

    fn adopt(&mut self, set: InSyncSet) {
        let saved = &mut self.own.saved;
        if set.generation > saved.generation() {
            // A disk that is alone in its set has no better one to give way to, although it hears of that only now.
            let is_alone =
                |former: &mut Disk| self.is_former_disk && set.active == *former && set.standby.is_none();
            saved.disk = saved.former.take_if(is_alone).unwrap_or(saved.disk);
            // It has asked for the lead while it was whole, or an operator has given up what it lacks.
            saved.is_whole |= set.active == saved.disk && set.standby.is_none();
            // An invitation was conditional on the last set, so it has been either committed or lost for good.
            (saved.set, saved.invited) = (Some(set), None);
            if self.store == Store::Confirmed {
                self.store = Store::Unconfirmed;
            }
        }
    }

    fn end_start(&mut self) {
        if self.own.role == Role::Starting {
            self.own.role = Role::Idle;
        }
    }

    fn forget_link(&mut self) {
        (self.partner, self.has_waited, self.is_partner_failing) = (None, false, false);
        self.own.role = match self.own.role {
            Role::Following => Role::Idle,
            Role::Active(_) => Role::Active(Feed::Off),
            role => role,
        };
    }

    /// Notes a fact, and asks for all that follows from it.
    fn change(&mut self, note: impl FnOnce(&mut Self)) {
        let before = self.own;
        note(self);
        let (stops, closes) = self.settle(before.saved);
        let Word { saved, role, .. } = self.own;
        let (was_active, is_active) =
            (matches!(before.role, Role::Active(_)) && !stops, matches!(role, Role::Active(_)));
        let awaits = saved.awaited().is_some();
        let outputs = [
            stops.then_some(Output::StopServing),
            closes.then_some(Output::CloseLink),
            (saved != before.saved).then_some(Output::Save(saved)),
            (is_active && (!was_active || awaits != before.saved.awaited().is_some()))
                .then_some(Output::Await(awaits)),
            saved.set.filter(|_| is_active && !was_active).map(Output::Serve),
            (role != before.role && role == Role::Active(Feed::Copying)).then_some(Output::Feed),
            (role != before.role && role == Role::Following).then_some(Output::Follow),
        ];
        self.outputs.extend(outputs.into_iter().flatten());
        self.check(before.saved);
    }

    /// Gives whether it has stopped serving, and whether it has closed the link.
    fn settle(&mut self, before: Saved) -> (bool, bool) {
        self.succeed_former_disk();
        self.compare_logs();
        let (saved, role) = (self.own.saved, self.own.role);
        let is_same_tenure = saved.set.map(|set| set.tenure) == before.set.map(|set| set.tenure);
        let stops = matches!(role, Role::Active(_)) && !(self.may_serve() && is_same_tenure);
        // What is sent on a link belongs to one tenure. One that leaves keeps the link, to say so.
        let closes = match role {
            Role::Active(Feed::Copying | Feed::Level) => stops && !self.own.is_leaving,
            Role::Following => !is_same_tenure,
            _ => false,
        };
        if closes {
            self.forget_link();
        }
        if stops {
            self.own.role = Role::Idle;
        }
        self.begin_set();
        if self.own.role == Role::Idle && self.may_serve() {
            self.own.role = Role::Active(Feed::Off);
        }
        self.partner_in_step().into_iter().for_each(|partner| self.join_with(partner));
        (stops, closes)
    }

    fn may_serve(&self) -> bool {
        let saved = self.own.saved;
        saved.may_serve()
            && !self.own.is_leaving
            && saved.awaited().is_none_or(|disk| self.compared == Some(disk))
    }

    /// The partner's word, once both know the same set.
    fn partner_in_step(&self) -> Option<Word> {
        self.partner.filter(|partner| partner.saved.set == self.own.saved.set)
    }

    /// Whether the set lists what one disk was, and its log is the longer. The other is listed, or was so too.
    fn outranks(&self, one: Word, other: Word) -> bool {
        let Some((set, former)) = self.own.saved.set.zip(one.saved.former) else { return false };
        let is_listed = set.lists(other.saved.disk);
        set.lists(former)
            && (is_listed || other.saved.former.is_some_and(|disk| set.lists(disk)))
            && (one.position, !is_listed && set.active == former) > (other.position, false)
    }

    /// If neither disk can be trusted, as when a pair is moved, nothing better than the longer log can come. It takes its
    /// former place, and has only the safeguards of a lone site.
    ///
    /// A listed disk is trusted unless it lacks a batch that was acknowledged. If it is trusted, this one gives up its
    /// former place, which tells the other to go on.
    fn succeed_former_disk(&mut self) {
        let Some(partner) = self.partner_in_step().filter(|partner| self.outranks(self.own, *partner)) else {
            return;
        };
        let saved = &mut self.own.saved;
        if partner.saved.set.is_some_and(|set| set.lists(partner.saved.disk))
            && partner.position >= self.acknowledged
        {
            saved.former.take_if(|_| partner.saved.is_whole);
        } else if let Some(disk) = saved.former.take_if(|_| self.store != Store::Unreachable) {
            (saved.disk, saved.is_whole) = (disk, true);
        }
    }

    /// Of two listed disks, the one with the longer log has every acknowledged batch. The other may be an old copy.
    fn compare_logs(&mut self) {
        let Word { saved, position, role, .. } = self.own;
        let Some((set, partner)) = saved.set.zip(self.partner_in_step()) else { return };
        // While batches are being copied, the partner's last word of its position is out of date.
        if matches!(role, Role::Following | Role::Active(Feed::Copying | Feed::Level)) {
            return;
        }
        if set.lists(saved.disk) && set.lists(partner.saved.disk) {
            let is_tied = position == partner.position;
            self.own.saved.is_whole =
                position > partner.position || (is_tied && (saved.is_whole || set.active == saved.disk));
            self.end_start();
        }
        if position >= partner.position {
            self.compared = Some(partner.saved.disk);
        }
    }

    /// Two empty disks are a new pair, unless a coordinator knows better.
    fn begin_set(&mut self) {
        let saved = self.own.saved;
        let are_empty = saved.set.is_none() && self.partner_in_step().is_some();
        if are_empty && saved.disk.member == MemberId::A && self.own.role == Role::Idle {
            self.own.saved = Saved { era: saved.era, ..Saved::new(saved.disk, true) };
        }
    }

    /// Takes the next step toward a set that has both.
    fn join_with(&mut self, partner: Word) {
        let saved = self.own.saved;
        match (self.own.role, partner.role) {
            (Role::Starting | Role::Idle, Role::Active(Feed::Off)) if !self.own.is_leaving => {
                if partner.saved.awaited() == Some(saved.disk) {
                    if self.own.position > partner.position {
                        return;
                    }
                    // One that is only invited has not compared logs, and may be in the set by now.
                    self.own.saved.is_whole &= self.own.position == partner.position;
                } else {
                    self.unused_id = self.unused_id.wrapping_add(1);
                    self.own.saved.disk.id = self.unused_id;
                    (self.own.saved.is_whole, self.own.saved.former) = (false, None);
                }
                self.own.role = Role::Following;
            }
            (Role::Following, Role::Active(Feed::Level)) => self.own.saved.is_whole = true,
            (Role::Active(Feed::Off), Role::Following)
                if saved.awaited().is_none_or(|disk| disk == partner.saved.disk) =>
            {
                (self.own.role, self.compared) = (Role::Active(Feed::Copying), Some(partner.saved.disk));
            }
            // With no leader to drop it again, a partner that was awaited could only stop the site.
            (Role::Active(Feed::Level), Role::Following)
                if saved.awaited().is_none()
                    && partner.saved.is_whole
                    && !partner.is_leaving
                    && self.store == Store::Confirmed =>
            {
                self.own.saved.invited = Some(partner.saved.disk);
            }
            _ => {}
        }
    }

    fn check(&self, before: Saved) {
        let Word { saved, role, .. } = self.own;
        assert!(saved.generation() >= before.generation() && saved.era >= before.era);
        assert!(saved.invited.is_none() || saved.set.is_some_and(|set| set.standby.is_none()));
        assert!(saved.disk == before.disk || !saved.set.is_some_and(|set| set.lists(before.disk)));
        match role {
            Role::Active(feed) => {
                assert!(self.may_serve(), "only the set's active disk serves");
                assert!(feed == Feed::Off || self.partner.is_some(), "a feed ends with its link");
            }
            Role::Following => {
                assert!(self.partner.is_some(), "a feed ends with its link");
                assert!(saved.set.is_some_and(|set| set.active != saved.disk), "no disk follows itself");
            }
            Role::Starting | Role::Idle => {}
        }
    }
}
