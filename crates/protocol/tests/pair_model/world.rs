//! Two members, a leader and its store, and all that can happen to them.

use safezone_protocol::pair::{
    Announcement, Ask, Controller, Decision, Feed, InSyncSet, Member, MemberId, Records, Role, Word,
};
use safezone_protocol::{Epoch, Tick};

use self::Step::*;
use crate::node::{Directory, End, Message, Node};

/// How many batches the shippers send.
const BATCHES: u8 = 2;

/// The number is a member's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Start(usize),
    Receive(usize),
    NoticeClose(usize),
    Connect,
    SendRound(usize),
    Acknowledge(usize),
    Hear(usize),
    Asks(usize),
    /// What was held up arrives.
    LateAsk,
    LateAnnouncement(usize),
    Exit(usize),
    Wait(usize),
    Write(usize),
    /// The active member copies a write that only the standby has.
    TakeLastWrite(usize),
    /// Only once a disk has been lost, no member is in sync, and nothing else helps.
    AcceptLoss(usize),

    Kill(usize),
    PowerCut(usize),
    /// It dies when it has cut its log for a round, and has yet to append.
    DieInRound(usize),
    /// Its partner is paused or cut off, or only seems so.
    TimeOut(usize),
    /// It takes its partner to be cut off from the leader.
    Suspect(usize),
    Leave(usize),
    EmptyDisk(usize),
    BackUpDisk(usize),
    /// The backup is put back as a snapshot, which its process cannot tell from its own disk.
    OldDisk,
    /// It is put back as a copy, at any time.
    CopiedDisk,
    /// Both stop, and start again on copies of their disks.
    MoveDisks,
    /// It starts again on a damaged disk.
    Damage(usize),
    /// Both do.
    DamageBoth,
    /// Both stop. This one's log loses its end, which its process cannot tell, and the other's disk is damaged.
    LoseEnd(usize),
    HoldUpAsk(usize),
    HoldUpAnnouncement,
    Failover,
    BackUpStore,
    RestoreStore,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct World {
    nodes: [Node; 2],
    stored: Announcement,
    term: u64,
    controller: Controller,
    late_ask: Option<Ask>,
    late_announcement: Option<Announcement>,
    /// A restore from no backup gives an empty store.
    store_backup: Option<Option<InSyncSet>>,
    disk_backup: Option<(usize, Directory)>,
    /// The member that has an old disk, until it next follows or feeds its partner.
    unwitting: Option<usize>,
    is_hasty: bool,
    has_lost_a_disk: bool,
    /// Whether both disks went bad while the set listed them. One of them still has every batch.
    has_two_bad_disks: bool,
    /// How many batches [`LoseEnd`] takes.
    lost_end: usize,
    /// The acknowledged batches, by position. None once an operator has given some up.
    acknowledged: Option<Vec<u8>>,
    has_two_answers: bool,
    batches_left: u8,
    faults_left: u8,
}

impl std::fmt::Display for World {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        for Node { directory, member, .. } in &self.nodes {
            let (role, ask) =
                member.as_ref().map(|it| (it.word().role, it.ask().map(|ask| ask.wish))).unzip();
            writeln!(f, "{role:?}, asking {ask:?}, on {directory:?}")?;
        }
        write!(f, "{:?}, with {:?} acknowledged", self.stored, self.acknowledged)
    }
}

impl World {
    /// In the order of their urgency.
    #[rustfmt::skip]
    pub const STEPS: [Step; 22] = [
        Receive(0), Receive(1), NoticeClose(0), NoticeClose(1), Connect, Hear(0), Hear(1), Asks(0), Asks(1), LateAsk,
        LateAnnouncement(0), LateAnnouncement(1), Exit(0), Exit(1), Wait(0), Wait(1), TakeLastWrite(0), TakeLastWrite(1),
        Write(0), Write(1), AcceptLoss(0), AcceptLoss(1),
    ];

    /// These are taken as soon as they can be. Putting one off looks the same as putting off the step that sees it.
    const AT_ONCE: [Step; 6] =
        [Start(0), Start(1), SendRound(0), SendRound(1), Acknowledge(0), Acknowledge(1)];

    #[rustfmt::skip]
    pub const FAULTS: [Step; 30] = [
        Kill(0), Kill(1), PowerCut(0), PowerCut(1), DieInRound(0), DieInRound(1), TimeOut(0), TimeOut(1), Suspect(0),
        Suspect(1), Leave(0), Leave(1), EmptyDisk(0), EmptyDisk(1), BackUpDisk(0), BackUpDisk(1), OldDisk, HoldUpAsk(0),
        HoldUpAsk(1), HoldUpAnnouncement, Failover, BackUpStore, RestoreStore, CopiedDisk, MoveDisks,
        Damage(0), Damage(1), DamageBoth, LoseEnd(0), LoseEnd(1),
    ];

    /// Both have just started. If it `was_lone`, the site has one batch, on the disk of `b`.
    pub fn new(was_lone: bool, faults: u8) -> Self {
        let log = Vec::from_iter(was_lone.then_some(u8::MAX));
        let directories =
            [Directory::new(MemberId::A, 1, Vec::new()), Directory::new(MemberId::B, 2, log.clone())];
        let mut world = Self {
            nodes: directories.map(Node::stopped),
            stored: Announcement { era: Epoch(0), set: None },
            term: 1,
            controller: Controller::default(),
            late_ask: None,
            late_announcement: None,
            store_backup: None,
            disk_backup: None,
            unwitting: None,
            is_hasty: false,
            has_lost_a_disk: false,
            has_two_bad_disks: false,
            lost_end: 2,
            acknowledged: Some(log),
            has_two_answers: false,
            batches_left: BATCHES,
            faults_left: faults,
        };
        (0..2).for_each(|index| _ = world.take(Start(index)));
        world
    }

    /// Once both are in sync, before any batch.
    pub fn healed(mut self) -> Self {
        let steps = Self::STEPS.into_iter().filter(|step| !matches!(step, Write(_)));
        while let Some(next) = steps.clone().find_map(|step| self.after(step).filter(|next| *next != self)) {
            self = next;
        }
        assert!(self.is_whole());
        self
    }

    /// An old disk's process may give up waiting before it has heard its partner and a coordinator. That is a stated bias.
    pub fn with_hasty_old_disks(self) -> Self {
        Self { is_hasty: true, ..self }
    }

    /// A log may lose only its last batch, and then looks like one that never got it. That is a stated bias too.
    pub fn with_short_lost_ends(self) -> Self {
        Self { lost_end: 1, ..self }
    }

    pub fn is_whole(&self) -> bool {
        let is_level =
            |node: &Node| node.member.as_ref().is_some_and(|it| it.word().role == Role::Active(Feed::Level));
        let is_listed =
            |node: &Node| node.directory.saved.is_in_sync() && node.directory.saved.set == self.stored.set;
        self.nodes.iter().all(is_listed)
            && self.nodes.iter().any(is_level)
            && self.nodes[0].directory.log == self.nodes[1].directory.log
    }

    pub fn check(&self) -> Result<(), String> {
        let Some(acknowledged) = &self.acknowledged else { return Ok(()) };
        let confirmed = self.stored.set.filter(|set| set.generation > self.stored.era);
        for (index, node) in self.nodes.iter().enumerate() {
            let saved = node.directory.saved;
            let is_listed = confirmed.is_some_and(|set| set.disks().any(|disk| disk == saved.disk));
            let is_trusted = is_listed && saved.is_whole && self.unwitting != Some(index);
            let acts_alone = node.engine.is_some() && !node.needs_partner();
            if (is_trusted || acts_alone) && !node.directory.log.starts_with(acknowledged) {
                return Err(format!("member {index} lacks an acknowledged batch"));
            }
            if node.engine.is_some() && node.directory.is_damaged {
                return Err(format!("member {index} serves from a damaged disk, and the other is sound"));
            }
        }
        if self.nodes.iter().all(|node| node.engine.is_some() && !node.needs_partner()) {
            return Err("both members act alone".into());
        }
        if self.has_two_answers {
            Err("a position has been acknowledged for two batches".into())
        } else {
            Ok(())
        }
    }

    /// The world after a step, if that can be taken.
    pub fn after(&self, step: Step) -> Option<Self> {
        let is_fault = Self::FAULTS.contains(&step);
        let faults_left = self.faults_left.checked_sub(is_fault.into()).filter(|_| self.may_take(step))?;
        let mut next = Self { faults_left, ..self.clone() };
        if is_fault {
            next.suffer(step)?
        } else {
            next.take(step)?
        }
        (0..2).for_each(|index| next.speak(index));
        Self::AT_ONCE.into_iter().for_each(|step| _ = next.take(step));
        let has_met = |index: &usize| {
            next.nodes[*index].link.as_ref().is_some_and(|end| end.is_following || end.is_feeding)
        };
        next.unwitting = next.unwitting.filter(|index| !has_met(index));
        // Damage is mended before a member follows or serves. It may serve only for want of a better disk.
        let has_no_better = next.has_two_bad_disks || next.acknowledged.is_none();
        for Node { directory, engine, link, .. } in &mut next.nodes {
            let is_following = link.as_ref().is_some_and(|end| end.is_following);
            directory.is_damaged &= !(is_following || (engine.is_some() && has_no_better));
        }
        Some(next)
    }

    /// Rules out most steps that would change nothing, which saves copying the world.
    fn may_take(&self, step: Step) -> bool {
        let member = |index: usize| self.nodes[index].member.as_ref();
        match step {
            Receive(index) => self.nodes[index].link.as_ref().is_some_and(|end| !end.inbox.is_empty()),
            NoticeClose(index) => self.nodes[index].link.is_some() && self.nodes[1 - index].link.is_none(),
            Connect => self.nodes.iter().all(|node| node.link.is_none()),
            Asks(index) | HoldUpAsk(index) => member(index).and_then(Member::ask).is_some(),
            AcceptLoss(index) => member(index).and_then(Member::ask).is_some() && self.is_stuck(),
            TakeLastWrite(index) => {
                let words = |index| member(index).and_then(|it| Some((it.word(), it.partner()?)));
                words(index).is_some_and(|(own, partner)| own.may_take_last_write_of(partner))
                    && words(1 - index).is_some_and(|(own, partner)| partner.may_take_last_write_of(own))
                    && self.nodes[1 - index].directory.log.len() == self.nodes[index].directory.log.len() + 1
            }
            LateAsk => self.late_ask.is_some(),
            LateAnnouncement(_) => self.late_announcement.is_some(),
            Exit(index) => member(index).is_some_and(|it| it.word().is_leaving),
            Write(index) => self.batches_left > 0 && self.nodes[index].engine.is_some(),
            _ => true,
        }
    }

    fn speak(&mut self, index: usize) {
        let node = &mut self.nodes[index];
        node.member.iter_mut().for_each(|member| member.set_position(node.directory.log.len() as u64));
        let (Some(member), Some(end)) = (&node.member, &mut node.link) else { return };
        let word = member.word();
        // Once batches are being copied, nobody reads the position.
        let is_old = |said: Word| {
            said == word
                || (end.is_feeding || end.is_following) && word == Word { position: word.position, ..said }
        };
        if !end.said.is_some_and(is_old) {
            end.said = Some(word);
            self.send(index, Message::Word(word));
        }
    }

    fn send(&mut self, from: usize, message: Message) {
        self.nodes[1 - from].link.iter_mut().for_each(|end| end.inbox.push_back(message.clone()));
    }

    /// No two starts or disks have one id, since each costs a fault.
    fn unused_id(&self, index: usize) -> u64 {
        1_000 * u64::from(self.faults_left) + 100 * (index as u64 + 1)
    }

    fn take(&mut self, step: Step) -> Option<()> {
        match step {
            Start(index) if self.nodes[index].member.is_none() => {
                let id = self.unused_id(index);
                self.nodes[index].start(id);
            }
            Connect if self.nodes.iter().all(|node| node.member.is_some()) => {
                self.nodes.iter_mut().for_each(|node| node.link = Some(End::default()));
            }
            NoticeClose(index) => self.nodes[index].lose_link()?,
            Receive(index) => self.receive(index)?,
            SendRound(index) => {
                let Node { link: Some(end), engine: Some(engine), directory, .. } = &mut self.nodes[index]
                else {
                    return None;
                };
                let (length, round) = (Some(directory.log.len()), Message::Round(directory.log.clone()));
                (end.is_feeding && end.sent != length && (end.sent.is_none() || engine.copied == end.sent))
                    .then_some(())?;
                end.sent = length;
                self.send(index, round);
            }
            Write(index) => {
                let Node { engine: Some(engine), directory, .. } = &mut self.nodes[index] else {
                    return None;
                };
                self.batches_left = self
                    .batches_left
                    .checked_sub(1)
                    .filter(|_| engine.released == Some(directory.log.len()))?;
                directory.log.push(self.batches_left);
                directory.is_unsynced = true;
            }
            TakeLastWrite(index) => {
                let last = *self.nodes[1 - index].directory.log.last()?;
                self.nodes[index].directory.log.push(last);
                let partner = self.nodes[index].member.as_ref()?.partner()?;
                self.nodes[index].input(|member| member.handle_partner(partner))?;
            }
            Acknowledge(index) => self.acknowledge(index)?,
            Hear(index) => {
                let stored = self.stored;
                self.nodes[index].input(|member| member.handle_announcement(stored))?;
            }
            LateAnnouncement(index) if self.unwitting != Some(index) => {
                let late = self.late_announcement.take()?;
                self.nodes[index].input(|member| member.handle_announcement(late))?;
            }
            Asks(index) => _ = self.decide(self.nodes[index].member.as_ref()?.ask()?, None),
            LateAsk => {
                let ask = self.late_ask.take()?;
                self.decide(ask, None);
            }
            AcceptLoss(index) => {
                let ask = self.nodes[index].member.as_ref()?.ask()?;
                (self.decide(ask, None) == Decision::Stranded).then_some(())?;
                self.decide(ask, Some(Tick(self.term * 10 + u64::from(9 - self.faults_left))));
                self.acknowledged = None;
            }
            Wait(index) => {
                let member = self.nodes[index].member.as_ref()?;
                let has_heard = member.partner().is_some() && member.word().saved.set == self.stored.set;
                (self.is_hasty || self.unwitting != Some(index) || has_heard).then_some(())?;
                let before = (member.word(), member.ask());
                self.nodes[index].input(Member::handle_waited)?;
                // A timeout that changes nothing yet may as well come later.
                self.nodes[index].member.as_ref().filter(|it| (it.word(), it.ask()) != before)?;
            }
            Exit(index) => self.nodes[index].kill(),
            _ => return None,
        }
        Some(())
    }

    /// Whether the store's set is of these two disks, and no earlier process can still change it.
    fn lists_both(&self) -> bool {
        let is_listed = |node: &Node| {
            self.set_of_two().is_some_and(|set| set.disks().any(|disk| disk == node.directory.saved.disk))
        };
        self.late_ask.is_none() && self.nodes.iter().all(is_listed)
    }

    fn set_of_two(&self) -> Option<InSyncSet> {
        self.stored.set.filter(|set| set.generation > self.stored.era && set.standby.is_some())
    }

    /// Whether nothing but an operator could change anything. Two bad disks of one set must need none.
    fn is_stuck(&self) -> bool {
        let mut others = Self::STEPS.into_iter().filter(|step| !matches!(step, AcceptLoss(_)));
        self.has_lost_a_disk
            && !(self.has_two_bad_disks
                && self.stored.set.is_some_and(|set| set.generation > self.stored.era))
            && self.nodes.iter().all(|node| !node.directory.saved.is_in_sync())
            && others.all(|step| self.after(step).is_none_or(|next| next == *self))
    }

    fn receive(&mut self, index: usize) -> Option<()> {
        let node = &mut self.nodes[index];
        match node.link.as_mut()?.inbox.pop_front()? {
            Message::Word(word) => node.input(|member| member.handle_partner(word))?,
            Message::Round(log) => {
                assert!(node.link.as_ref()?.is_following);
                node.directory.log.clone_from(&log);
                self.send(index, Message::Receipt(log.len()));
            }
            Message::Receipt(length) => {
                node.engine.iter_mut().for_each(|engine| engine.copied = Some(length));
                node.input(Member::handle_level)?;
            }
        }
        Some(())
    }

    /// A repeated key is answered from the log, so this acknowledges all of it.
    fn acknowledge(&mut self, index: usize) -> Option<()> {
        let needs_partner = self.nodes[index].needs_partner();
        let Node { engine: Some(engine), directory, .. } = &mut self.nodes[index] else { return None };
        let log = &directory.log;
        (!needs_partner || engine.copied == Some(log.len())).then_some(())?;
        (engine.released, directory.is_unsynced) = (Some(log.len()), false);
        if let Some(all) = &mut self.acknowledged {
            self.has_two_answers |= all.iter().zip(log).any(|(first, second)| first != second);
            all.extend(log.iter().skip(all.len()));
        }
        Some(())
    }

    /// The leader's mark is left at 0, since it may lag by any number of batches.
    fn decide(&mut self, ask: Ask, accepted_loss: Option<Tick>) -> Decision {
        let (set, unused_generation) = (self.stored.set, Epoch(self.term * 100 + 1));
        let (era, tick) = (self.stored.era, Tick(self.term * 10));
        let records = Records {
            set,
            era,
            unused_generation,
            position: 0,
            accepted_loss,
            has_first_speaker: false,
            tick,
        };
        let decision = self.controller.decide(ask, records);
        if let Decision::Commit(set) = decision {
            let is_loss_reported = accepted_loss.is_none()
                && set.lost_through > ask.word.saved.set.and_then(|it| it.lost_through)
                && set.tenure == set.generation;
            if let Some(acknowledged) = self.acknowledged.as_mut().filter(|_| is_loss_reported) {
                assert!(
                    self.has_lost_a_disk && era > Epoch(0),
                    "only a lost disk and a restore together cast doubt"
                );
                acknowledged.truncate(self.nodes[set.active.member as usize].directory.log.len());
            }
            self.stored.set = Some(set);
        }
        decision
    }

    fn start_on_copy(&mut self, index: usize, directory: Directory) {
        let saved = directory.saved.disowned(self.unused_id(index) + 50);
        self.nodes[index] = Node::stopped(Directory { saved, is_unsynced: false, ..directory });
        self.has_lost_a_disk = true;
    }

    fn damage(&mut self, index: usize) {
        self.nodes[index].kill();
        let directory = &mut self.nodes[index].directory;
        (directory.is_damaged, directory.is_unsynced, self.has_lost_a_disk) = (true, false, true);
    }

    fn suffer(&mut self, fault: Step) -> Option<()> {
        match fault {
            Kill(index) if self.nodes[index].member.is_some() => self.nodes[index].kill(),
            PowerCut(index) if self.nodes[index].directory.is_unsynced => {
                self.nodes[index].kill();
                self.nodes[index].directory.log.pop();
                self.nodes[index].directory.is_unsynced = false;
            }
            DieInRound(index) => {
                let node = &mut self.nodes[index];
                let Message::Round(log) = node.link.as_mut()?.inbox.pop_front()? else { return None };
                let common =
                    node.directory.log.iter().zip(log).take_while(|(own, sent)| *own == sent).count();
                (common < node.directory.log.len()).then(|| node.directory.log.truncate(common))?;
                node.kill();
            }
            TimeOut(index) if self.nodes[1 - index].link.is_some() => self.nodes[index].lose_link()?,
            Suspect(index)
                if self.nodes[index].link.as_ref()?.is_following && self.unwitting != Some(index) =>
            {
                self.nodes[index].input(|member| member.set_partner_failing(true))?;
            }
            Leave(index) => self.nodes[index].input(Member::leave)?,
            EmptyDisk(index) if !self.has_lost_a_disk => {
                let member = self.nodes[index].directory.saved.disk.member;
                // Until they have heard of a set, a disk that is empty cannot be told from one of a new pair.
                self.nodes[1 - index].directory.saved.set?;
                self.nodes[index] =
                    Node::stopped(Directory::new(member, self.unused_id(index) + 50, Vec::new()));
                self.has_lost_a_disk = true;
            }
            BackUpDisk(index) if self.disk_backup.is_none() && self.faults_left > 0 => {
                self.disk_backup =
                    Some((index, Directory { is_unsynced: false, ..self.nodes[index].directory.clone() }));
            }
            OldDisk if !self.has_lost_a_disk => {
                let (index, directory) = self.disk_backup.take()?;
                // A member that is alone in its set, or is about to be, has only the safeguards of a lone site.
                let is_alone = |set: InSyncSet| set.active == directory.saved.disk && set.standby.is_none();
                let may_be_alone =
                    self.stored.set.is_none_or(|set| is_alone(set) || set.generation <= self.stored.era)
                        || self.late_ask.is_some_and(|ask| ask.word.saved.disk == directory.saved.disk);
                (!may_be_alone).then_some(())?;
                (self.nodes[index], self.unwitting, self.has_lost_a_disk) =
                    (Node::stopped(directory), Some(index), true);
            }
            CopiedDisk if !self.has_lost_a_disk => {
                let (index, directory) = self.disk_backup.take()?;
                self.nodes[1 - index].directory.saved.set?;
                self.start_on_copy(index, directory);
            }
            MoveDisks if !self.has_lost_a_disk => {
                (0..2).for_each(|index| self.start_on_copy(index, self.nodes[index].directory.clone()));
            }
            Damage(_) | DamageBoth | LoseEnd(_) if self.has_lost_a_disk || !self.lists_both() => return None,
            Damage(index) => self.damage(index),
            DamageBoth => {
                (0..2).for_each(|index| self.damage(index));
                self.has_two_bad_disks = true;
            }
            LoseEnd(index) => {
                let kept = self.nodes[1 - index].directory.log.len().checked_sub(self.lost_end)?;
                self.damage(1 - index);
                self.nodes[index].kill();
                self.nodes[index].directory.log.truncate(kept);
                self.nodes[index].directory.is_unsynced = false;
                (self.unwitting, self.has_two_bad_disks) = (Some(index), true);
            }
            HoldUpAsk(index) if self.late_ask.is_none() => {
                self.late_ask = Some(self.nodes[index].member.as_ref()?.ask()?)
            }
            HoldUpAnnouncement if self.late_announcement.is_none() => {
                self.late_announcement = Some(self.stored)
            }
            BackUpStore if self.store_backup.is_none() && self.faults_left > 0 => {
                self.store_backup = Some(self.stored.set)
            }
            Failover | RestoreStore => {
                (self.term, self.controller) = (self.term + 1, Controller::default());
                if fault == RestoreStore {
                    self.unwitting.is_none().then_some(())?;
                    self.stored =
                        Announcement { era: Epoch(self.term * 100), set: self.store_backup.take().flatten() };
                }
            }
            _ => return None,
        }
        Some(())
    }
}
