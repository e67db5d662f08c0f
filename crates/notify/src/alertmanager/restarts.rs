//! When Alertmanager has restarted. It forgets its alerts then, but not what it has told on-call.
//!
//! A resolution that it had taken and not yet notified is lost, and would leave on-call with an open page. The same
//! goes for one that it took while it [stood by](super::cluster), so the end of that is mended like a restart.

use std::time::{Duration, SystemTime};

use safezone_net::now;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use super::cluster::{Deliveries, PEER_TIMEOUT_MS, Role, Vigil};
use super::status::{Status, unix_ms};
use super::{ASK_EVERY, Informer, RETRY};
use crate::Source;
use crate::notes::read;

/// Time for other fleets, which repeat their alerts every second, to tell a restarted Alertmanager what fires. A group that
/// got a resolution first would be notified as resolved, although another of its alerts goes on.
const HOLD: Duration = Duration::from_secs(3);

/// The note by which a leader tells the next that Alertmanager has taken the resolutions that a restart may have lost.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Repeated {
    started: SystemTime,
    /// Whether it was standing by, so that it has notified nobody of the resolutions since.
    #[serde(default)]
    stands_by: bool,
}

/// How far the leader has got in mending a restart, which may have lost the resolutions up to some Unix time.
#[derive(Clone, Copy)]
enum Mending {
    SendingWhatFires(u64),
    Holding(u64, Instant),
    SendingResolutions,
    Done,
}

impl<S: Source> Informer<'_, S> {
    pub(super) async fn keep_watching_for_restarts(&self) {
        self.with_replica(|replica| replica.duty.is_mending = true);
        let name = format!("repeated/{}", crate::fingerprint::fingerprint(&self.to.name));
        let note = timeout(RETRY, read::<Option<Repeated>>(&**self.session.source, &name));
        let (note, mut fresh) = tokio::join!(note, Status::of(self.to));
        let (mut note, mut known, mut mending) = (note.unwrap_or_default(), None::<Status>, Mending::Done);
        let (mut deliveries, mut was_silent) = (Deliveries::default(), note.is_some_and(|it| it.stands_by));
        let mut vigil = Vigil::default();
        // The last leader may have had it take over from a peer that it still listed, and may still be waiting for.
        if was_silent {
            self.with_replica(|replica| replica.duty.note_busy_until(self.now_ms() + PEER_TIMEOUT_MS));
        }
        loop {
            fresh.iter().for_each(|_| vigil.note_answer());
            let last_start = known.as_ref().map(|status| status.started);
            known = fresh.or(known);
            if let Some(status @ &Status { started, .. }) = known.as_ref() {
                let role = self.take_role(status, &mut vigil, &mut deliveries).await;
                let repeated = Repeated { started, stands_by: role == Role::StandsBy };
                let is_silent = role != Role::Notifies;
                self.with_replica(|replica| replica.duty.is_silent = is_silent);
                if last_start.is_some_and(|last| last != started) || (was_silent && !is_silent) {
                    self.session.quietly(|paging| paging.feed().note_restart(self.nth));
                    mending = Mending::SendingWhatFires(now().unix_ms);
                } else if last_start.is_none() && note.is_none_or(|it| it.started != started) {
                    mending = Mending::SendingWhatFires(unix_ms(started));
                }
                was_silent = is_silent;
                let was_sending = matches!(mending, Mending::SendingResolutions);
                mending = self.go_on(mending);
                let (is_done, stood_by) =
                    (matches!(mending, Mending::Done), note.is_some_and(|it| it.stands_by));
                let is_busy = stood_by && self.with_replica(|replica| replica.duty.is_busy(self.now_ms()));
                let is_mended = is_done && !is_silent && !is_busy && (was_sending || stood_by);
                if is_mended || (repeated.stands_by && !stood_by) {
                    self.session.save(&name, *note.insert(repeated)).await;
                }
            }
            self.with_replica(|replica| replica.duty.is_mending = !matches!(mending, Mending::Done));
            sleep(ASK_EVERY).await;
            fresh = Status::of(self.to).await;
        }
    }

    fn go_on(&self, mending: Mending) -> Mending {
        match mending {
            Mending::SendingWhatFires(lost) if self.with_replica(|it| it.has_all_that_fires()) => {
                Mending::Holding(lost, Instant::now())
            }
            Mending::Holding(lost, since) if since.elapsed() >= HOLD => {
                let has_any = self.session.quietly(|paging| paging.repeat_resolutions(self.nth, lost));
                if has_any { Mending::SendingResolutions } else { Mending::Done }
            }
            Mending::SendingResolutions if self.with_replica(|it| it.has_all_resolutions()) => Mending::Done,
            unchanged => unchanged,
        }
    }
}
