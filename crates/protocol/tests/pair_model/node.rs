//! One member's process and disk. It carries out the outputs as the daemon does, with a list of numbers for a log.

use std::collections::VecDeque;

use safezone_protocol::pair::{Disk, Member, MemberId, Output, Saved, Word};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Directory {
    pub saved: Saved,
    pub log: Vec<u8>,
    /// Whether a power cut would take the last batch.
    pub is_unsynced: bool,
    /// Whether each start finds damage, until that is mended.
    pub is_damaged: bool,
}

impl Directory {
    pub fn new(member: MemberId, id: u64, log: Vec<u8>) -> Self {
        let saved = Saved::new(Disk { member, id }, !log.is_empty());
        Self { saved, log, is_unsynced: false, is_damaged: false }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Message {
    Word(Word),
    Round(Vec<u8>),
    Receipt(usize),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Engine {
    /// How much of the log it has acknowledged, and how much the partner has confirmed.
    pub released: Option<usize>,
    pub copied: Option<usize>,
}

/// One end of a connection.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct End {
    pub inbox: VecDeque<Message>,
    pub said: Option<Word>,
    pub is_following: bool,
    pub is_feeding: bool,
    /// How long the log was in the last round, if there has been one.
    pub sent: Option<usize>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Node {
    pub directory: Directory,
    pub member: Option<Member>,
    pub engine: Option<Engine>,
    pub is_awaited: bool,
    pub link: Option<End>,
}

impl Node {
    pub fn stopped(directory: Directory) -> Self {
        Self { directory, member: None, engine: None, is_awaited: false, link: None }
    }

    pub fn start(&mut self, unused_id: u64) {
        let Directory { saved, log, is_damaged, .. } = &mut self.directory;
        if *is_damaged && !saved.is_alone() {
            *saved = saved.disowned(unused_id + 70);
        }
        let position = log.len() as u64;
        self.member = Some(
            Member::new(*saved, position, unused_id)
                .with_acknowledged(position.saturating_sub(1))
                .being_its_former_disk(*is_damaged),
        );
    }

    pub fn kill(&mut self) {
        *self = Self::stopped(self.directory.clone());
    }

    pub fn needs_partner(&self) -> bool {
        self.is_awaited || self.link.as_ref().is_some_and(|end| end.sent.is_some())
    }

    /// Gives the member an input, if it runs.
    pub fn input(&mut self, input: impl FnOnce(&mut Member)) -> Option<()> {
        let member = self.member.as_mut()?;
        member.set_position(self.directory.log.len() as u64);
        input(member);
        while let Some(output) = member.poll_output() {
            match output {
                Output::Save(saved) => self.directory.saved = saved,
                Output::Serve(_) => {
                    assert!(self.engine.is_none() && self.link.as_ref().is_none_or(|end| !end.is_following));
                    (self.engine, self.directory.is_unsynced) = (Some(Engine::default()), false);
                }
                Output::StopServing => (self.engine, self.is_awaited) = (None, false),
                Output::Await(is_awaited) => self.is_awaited = is_awaited,
                Output::Feed | Output::Follow => {
                    let end = self.link.as_mut().unwrap();
                    assert!(!end.is_feeding && !end.is_following, "a link carries one feed at most");
                    assert_eq!(self.engine.is_some(), output == Output::Feed);
                    (end.is_feeding, end.is_following) = (output == Output::Feed, output == Output::Follow);
                    self.directory.is_unsynced &= end.is_feeding;
                }
                Output::CloseLink => {
                    self.link = None;
                    member.handle_link_down();
                }
            }
        }
        Some(())
    }

    pub fn lose_link(&mut self) -> Option<()> {
        self.link.take()?;
        self.input(Member::handle_link_down)
    }
}
