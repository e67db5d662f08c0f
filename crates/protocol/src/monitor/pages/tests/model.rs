//! The rules again, for three sites in whole steps, with no window, prover or store. It shares no code with the machine.

pub const SITES: usize = 3;

/// In steps.
pub const LEASE: u8 = 2;
pub const UNSEEN_FOR: u8 = 3;

/// A site's records and the sum of their `x`.
pub type Sums = [i128; 2];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Kind {
    TotalAbove,
    TotalBelow,
    MeanAbove,
}

#[derive(Clone, Copy, Debug)]
pub struct Setting {
    pub kind: Kind,
    pub has_recover_at: bool,
    pub wait: u8,
    pub keep: u8,
    pub resolves_on_partial: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Side {
    Back,
    Between,
    Across,
}

impl Setting {
    /// The limit and `recover_at`, of a total or of a mean in hundredths.
    pub fn limits(self) -> [i128; 2] {
        let [limit, recover_at] = match self.kind {
            Kind::TotalAbove => [10, 8],
            Kind::TotalBelow => [9, 11],
            Kind::MeanAbove => [15, 10],
        };
        [limit, if self.has_recover_at { recover_at } else { limit }]
    }

    /// Two sites take the value across alone, and the third only tips it. Under a mean that one is across by itself when well.
    pub fn sums(self, site: usize, is_failing: bool) -> Sums {
        let [well, failing] = match self.kind {
            Kind::TotalAbove => [[2, 2, 2], [11, 7, 5]],
            Kind::TotalBelow => [[4, 6, 2], [0, 0, 0]],
            Kind::MeanAbove => [[0, 0, 2], [9, 4, 4]],
        };
        [10, if is_failing { failing[site] } else { well[site] }]
    }

    pub fn side(self, [records, x]: Sums) -> Option<Side> {
        let is_beyond = |limit: i128| match self.kind {
            Kind::TotalAbove => x > limit,
            Kind::TotalBelow => x < limit,
            Kind::MeanAbove => 100 * x > limit * records,
        };
        let side = [Side::Back, Side::Between, Side::Across]
            [self.limits().into_iter().filter(|it| is_beyond(*it)).count()];
        (self.kind != Kind::MeanAbove || records > 0).then_some(side)
    }

    /// Whether a value that has been across over the same sites has doubled, or halved if it is a low total.
    pub fn has_worsened(self, [_, then]: Sums, [_, now]: Sums) -> bool {
        if self.kind == Kind::TotalBelow { 2 * now < then } else { now > 2 * then }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Presence {
    #[default]
    Seen,
    Missing,
    /// It answers, and has a hole over its whole window.
    Draining,
    /// It has left on maintenance.
    Excused,
}

/// What the leader knows of one site.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Site {
    pub presence: Presence,
    /// Its sums now, or its last word while it is unseen.
    pub sums: Option<Sums>,
    /// While it is unseen: for how many steps, up to `UNSEEN_FOR`, and the total of `x` that it left with its last word.
    pub age: u8,
    pub total: i128,
    /// Whether this leader has yet to have a cut that lacks it and has some other site.
    pub is_new: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Stage {
    #[default]
    Calm,
    Open,
    Held,
}

type Set = [bool; SITES];

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Model {
    pub stage: Stage,
    /// For how many steps each has been so, counting this one: across to open, seen to be back, the same without a lull,
    /// back in all respects, and across with no incident.
    opening: u8,
    back: u8,
    seen_back: u8,
    ending: u8,
    unconfirmed: u8,
    owed: Set,
    explains: Set,
    took: Set,
    took_and_returned: usize,
    pub awaited: Set,
}

/// What one step shows.
pub struct View {
    pub sites: [Site; SITES],
    pub is_for_page: bool,
    /// The sums at the last step, less those of the sites that have just left, if this leader had them.
    pub others_before: Option<Sums>,
    /// See [`Setting::has_worsened`].
    pub has_worsened: bool,
    pub may_open: bool,
    pub may_end: bool,
}

pub fn add(all: impl IntoIterator<Item = Sums>) -> Sums {
    all.into_iter().fold([0, 0], |a, b| [a[0] + b[0], a[1] + b[1]])
}

fn each(test: impl Fn(usize) -> bool) -> Set {
    std::array::from_fn(test)
}

fn count(set: Set) -> usize {
    set.into_iter().filter(|it| *it).count()
}

impl Model {
    /// One whose incident ends at the next step that is back.
    pub fn recovered(setting: Setting) -> Self {
        Self { stage: Stage::Open, seen_back: setting.keep + 1, ending: setting.keep + 1, ..Self::default() }
    }

    pub fn is_unconfirmed(self, setting: Setting) -> bool {
        self.unconfirmed > setting.wait + LEASE
    }

    /// Whether a status's finding is across.
    pub fn fires(self, setting: Setting, is_whole: bool) -> bool {
        self.stage != Stage::Calm
            && (is_whole || (self.stage == Stage::Open && self.seen_back <= setting.keep))
    }

    /// Takes a step. Says whether that opens an incident, and whether nothing but a wait keeps one open.
    pub fn step(&mut self, setting: Setting, view: &View) -> (bool, bool) {
        let (sites, is_low) = (view.sites, setting.kind == Kind::TotalBelow);
        let is = |presence: Presence| each(|nth| sites[nth].presence == presence);
        let (is_seen, is_draining) = (is(Presence::Seen), is(Presence::Draining));
        let is_at_hand = each(|nth| is_seen[nth] || is_draining[nth]);
        let unseen = each(|nth| match sites[nth].presence {
            Presence::Seen => false,
            Presence::Missing => true,
            Presence::Draining => view.is_for_page,
            Presence::Excused => view.is_for_page && sites[nth].age < UNSEEN_FOR,
        });
        let sums_of = |set: Set| add((0..SITES).filter(|nth| set[*nth]).filter_map(|nth| sites[nth].sums));
        let (has_no_site, is_live) = (count(is_at_hand) == 0, self.stage != Stage::Calm);
        let seen = setting.side(sums_of(is_seen)).filter(|side| !has_no_site || *side == Side::Back);
        let (is_fresh, has_word) =
            (each(|nth| sites[nth].age < UNSEEN_FOR), each(|nth| sites[nth].sums.is_some()));
        let left = each(|nth| unseen[nth] && sites[nth].age == 0);
        self.owed = each(|nth| unseen[nth] && (self.owed[nth] || (left[nth] && is_live)));

        // Rule 3.
        let may_explain = |nth: usize| unseen[nth] && (sites[nth].is_new || (is_low && is_draining[nth]));
        let is_first = !is_live && seen == Some(Side::Across) && (self.opening == 0 || setting.wait == 0);
        let may_be_across = seen == Some(Side::Across) || (seen.is_none() && has_no_site);
        self.explains = each(|nth| {
            (self.explains[nth] || (is_first && may_explain(nth)))
                && may_be_across
                && unseen[nth]
                && is_fresh[nth]
                && !view.has_worsened
        });

        // Rules 1 and 4.
        let have_halved = |nth: usize| {
            let was_in_total =
                |other: usize| unseen[other] && (is_at_hand[other] || sites[other].age <= sites[nth].age);
            let then = sites[nth].total - sums_of(each(was_in_total))[1];
            let has_complete_site = (0..SITES).any(|other| is_at_hand[other] && !unseen[other]);
            has_complete_site && then > 0 && 2 * then >= sites[nth].total && 2 * sums_of(is_seen)[1] < then
        };
        let fills = each(|nth| {
            unseen[nth]
                && if is_low { is_fresh[nth] && !have_halved(nth) } else { is_fresh[nth] || self.owed[nth] }
        });
        let filled_by = |fills: Set, without: Set| match is_low
            && (0..SITES).any(|nth| without[nth] && is_at_hand[nth])
        {
            true => Some(Side::Back),
            false => setting.side(sums_of(each(|nth| (is_seen[nth] || fills[nth]) && !without[nth]))),
        };
        let filled = |without: Set| filled_by(fills, without);
        let without_bystanders = |set: Set| {
            let is_back_with = |word: Sums, times: usize| {
                setting.side(add([sums_of(is_seen), word.map(|sum| sum * times as i128)])) == Some(Side::Back)
            };
            let is_harmless = |word: Sums| is_back_with(word, 1) && is_back_with(word, count(set));
            let rest = each(|nth| set[nth] && !sites[nth].sums.is_some_and(is_harmless));
            if filled(rest) <= Some(Side::Back) { rest } else { set }
        };

        // Rule 6.
        let gone = each(|nth| unseen[nth] && sites[nth].is_new && !is_at_hand[nth]);
        let is_cleared = (0..SITES).all(|nth| !gone[nth] || has_word[nth])
            && setting.side(add([sums_of(is_seen), sums_of(gone)])) == Some(Side::Back)
            && view.others_before.is_some_and(|sums| setting.side(sums) > Some(Side::Back));
        let takes = is_live && seen <= Some(Side::Back) && self.back == 0 && !is_cleared;
        self.awaited = each(|nth| self.awaited[nth] && (unseen[nth] || is_at_hand[nth]));
        let taking = if filled(Set::default()) > Some(Side::Back) { without_bystanders(gone) } else { gone };
        self.took =
            each(|nth| (self.took[nth] && (unseen[nth] || is_at_hand[nth])) || (takes && taking[nth]));
        if count(self.took) == 0 && setting.resolves_on_partial {
            self.took = each(|nth| self.awaited[nth] && unseen[nth] && !has_word[nth]);
        }
        let still_away = count(each(|nth| self.took[nth] && unseen[nth]));
        self.took_and_returned += count(self.took) - still_away;
        self.took = each(|nth| self.took[nth] && unseen[nth]);
        if still_away < self.took_and_returned || (seen > Some(Side::Back) && self.stage == Stage::Open) {
            (self.took, self.awaited) =
                (Set::default(), each(|nth| self.awaited[nth] && (!unseen[nth] || has_word[nth])));
        }

        self.took_and_returned *= count(self.took).min(1);

        // Rule 2.
        let without = if self.stage == Stage::Held { self.awaited } else { Set::default() };
        let opens = self.stage != Stage::Open
            && count(each(|nth| self.explains[nth] && !has_word[nth])) == 0
            && filled_by(each(|nth| fills[nth] && is_fresh[nth]), without) == Some(Side::Across);
        let of_others = setting.side(sums_of(each(|nth| is_seen[nth] && !without[nth])));
        let opens = opens && (seen != Some(Side::Across) || of_others == Some(Side::Across));
        let is_across = opens && seen == Some(Side::Across);
        self.explains = each(|nth| self.explains[nth] && !is_across);
        let goes_on = self.opening > 0 && setting.wait > 0 && opens;
        let began = self.opening;
        self.opening =
            if goes_on || is_across { (self.opening + 1).min(setting.wait + LEASE + 1) } else { 0 };

        let is_waiting = setting.wait > 0 && (self.opening > 0 || (began > 0 && has_no_site));

        // Rule 5.
        let ends = seen == Some(Side::Back)
            && view.may_end
            && !has_no_site
            && filled(Set::default()) <= Some(Side::Back)
            && count(self.took) == 0
            && (setting.resolves_on_partial || count(unseen) == 0);
        let next =
            |steps: u8, holds: bool, most: u8| if holds && is_live { (steps + 1).min(most + 1) } else { 0 };
        let is_whole = count(is(Presence::Missing)) == 0;
        let stays_back = seen.is_none() && self.seen_back > setting.keep && !is_whole;
        self.seen_back = next(self.seen_back, seen == Some(Side::Back) || stays_back, setting.keep);
        self.ending = next(self.ending, ends, setting.keep);

        // Rule 7.
        let has_relapsed = seen > Some(Side::Back) && self.stage == Stage::Open;
        self.back = next(self.back, seen == Some(Side::Back) || (self.back > 0 && !has_relapsed), LEASE);
        if has_relapsed {
            self.awaited = Set::default();
        } else if is_live && seen == Some(Side::Back) && !ends && !is_waiting {
            let lends = each(|nth| unseen[nth] && has_word[nth]);
            let owing = without_bystanders(each(|nth| lends[nth] && self.owed[nth]));
            self.awaited =
                each(|nth| owing[nth] || (unseen[nth] && (self.took[nth] || !setting.resolves_on_partial)));
            if count(self.awaited) == 0 {
                self.awaited = each(|nth| lends[nth] && is_fresh[nth]);
            }
        }
        let is_due = is_across && self.opening > setting.wait;
        let are_all_away =
            count(without) > 0 && (0..SITES).all(|nth| !without[nth] || (unseen[nth] && !is_at_hand[nth]));
        let is_theirs = match seen {
            _ if are_all_away && view.is_for_page => false,
            Some(Side::Between) => {
                (0..SITES).all(|nth| !without[nth] || !unseen[nth]) || filled(without) <= Some(Side::Back)
            }
            seen => {
                seen == Some(Side::Across)
                    && !opens
                    && (!view.is_for_page || filled(Set::default()) > Some(Side::Back))
            }
        };
        if (is_due && view.may_open) || (self.stage == Stage::Held && is_theirs) {
            *self = Self { stage: Stage::Open, owed: self.owed, ..Self::default() };
        } else if self.ending > setting.keep && self.seen_back > setting.keep {
            *self = Self::default();
        } else if seen.is_some()
            && self.back > LEASE
            && self.seen_back > setting.keep
            && (!ends || count(self.awaited) > 0)
        {
            self.stage = Stage::Held;
        }

        // Rule 9.
        let is_unpaged = seen == Some(Side::Across) && self.stage != Stage::Open;
        self.unconfirmed = if is_unpaged { (self.unconfirmed + 1).min(setting.wait + LEASE + 1) } else { 0 };
        // A status is FIRING on a whole cut until it has recovered.
        if !view.is_for_page && is_whole && self.stage == Stage::Held {
            (self.stage, self.opening, self.unconfirmed, self.awaited) = (Stage::Open, 0, 0, Set::default());
        }
        (is_due && view.may_open, if is_live { ends } else { seen == Some(Side::Back) })
    }
}
