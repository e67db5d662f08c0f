//! What can go wrong. Each fault lasts until the checker ends it.

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Node {
    Coordinator(u8),
    /// A site's machine. The one after the fleet's own runs the duplicate.
    Site(usize),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fault {
    /// The process ends, and a new one starts when the fault ends.
    Crash(u8),
    Pause(Node),
    /// Every message between the two is lost, and neither is told.
    CutFromPeers(u8),
    CutFromSites(u8),
    CutFromStore(u8),
    /// All three at once.
    Isolated(u8),
    /// The wall clock steps by a minute, and back when the fault ends.
    ClockAhead(Node),
    ClockBehind(Node),
    /// A clone of the site that sees the crossing runs under its name, and sees none.
    DuplicateSite,
    StoreStall,
    /// The store comes back as it was before the first fault.
    StoreRollback,
    /// The store comes back empty, and every coordinator restarts, so that only the sites and the clock remember.
    StoreWiped,
    /// The site that sees the crossing has more keys across the limit than it has credit for.
    Flood,
    /// As many keys are across at each site alone, but not over both. They never fire, and floors never prove that.
    Junk,
    /// The site that sees the crossing has no room for its key, and says only that it has too many.
    KeyTurnedAway,
    /// Sites speak to the standbys, but only announce their keys. So a new leader hears them all, and has no round.
    KeysHeldUp,
    /// An operator gives the rule a `recover_at`, which must neither end its wait nor resolve it.
    Edit,
}

impl Fault {
    /// Whether both may be in force at once.
    ///
    /// A clone cannot be told from a restart if the site itself has fallen silent, nor from the site if every record
    /// of which came first is gone. The checker finds both at once, and docs/guarantees.md promises neither.
    pub fn can_meet(self, other: Self) -> bool {
        let hides_a_clone = |fault| matches!(fault, Self::Pause(Node::Site(0)) | Self::StoreWiped);
        let is_hidden = |a, b| a == Self::DuplicateSite && hides_a_clone(b);
        self != other && !is_hidden(self, other) && !is_hidden(other, self)
    }

    pub fn can_end(self) -> bool {
        !matches!(self, Self::StoreRollback | Self::StoreWiped | Self::Edit)
    }
}
