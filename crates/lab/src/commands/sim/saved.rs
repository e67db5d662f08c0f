//! `safezone-lab sim --saved`

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use rayon::prelude::*;
use safezone_lab::sim::{self, Failure, Saved};

use super::summary::describe;

/// A known failure loses its mark only if it passes under this many timings, since some fail under one in a hundred.
const TIMINGS_TO_UNMARK: u64 = 300;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Standing {
    Passes,
    FailsAsKnown,
    NowPasses,
    Fails,
}

/// Replays saved plans, says how each stands, and changes their marks if asked to.
pub fn review(paths: &[PathBuf], mark: Option<&str>, unmark: bool) -> anyhow::Result<()> {
    let files = paths.iter().map(|path| Saved::files(path)).collect::<anyhow::Result<Vec<_>>>()?.concat();
    let standings: Vec<Standing> =
        files.par_iter().map(|path| review_one(path, mark, unmark)).collect::<anyhow::Result<_>>()?;
    let [pass, known, mended, failed] =
        [Standing::Passes, Standing::FailsAsKnown, Standing::NowPasses, Standing::Fails]
            .map(|standing| standings.iter().filter(|it| **it == standing).count());
    println!(
        "{pass} plans pass, {known} fail as is known, {mended} known failures now pass, and {failed} fail"
    );
    anyhow::ensure!(failed == 0, "{failed} plans broke a promise. Replay one with --plan FILE --timing N");
    Ok(())
}

fn review_one(path: &Path, mark: Option<&str>, unmark: bool) -> anyhow::Result<Standing> {
    let (mut saved, name) = (Saved::load(path)?, path.display());
    let failures = saved.failures(saved.timings);
    if let Some(Failure { timing, broken, start_ms }) = failures.iter().find(|it| !saved.expects(&it.broken))
    {
        let what = format!("{name}, timing {timing}: {}", describe(broken, *start_ms));
        let Some(reason) = mark else {
            println!("FAILS       {what}");
            return Ok(Standing::Fails);
        };
        saved.mark(failures.iter().map(|failure| &failure.broken), reason);
        saved.save(path)?;
        println!("marked      {what}");
        return Ok(Standing::FailsAsKnown);
    }
    if saved.known_failure.is_none() {
        return Ok(Standing::Passes);
    }
    if !failures.is_empty() {
        let failed = failures.iter().map(|it| it.timing).collect::<BTreeSet<_>>();
        let ways = failures.iter().map(|it| format!("{} {:?}", it.broken.severity, it.broken.promise));
        let ways = Vec::from_iter(ways.collect::<BTreeSet<_>>()).join(", ");
        println!("known       {name}: {ways} under timings {failed:?} of {}", saved.timings);
        return Ok(Standing::FailsAsKnown);
    }
    if !unmark {
        println!("now passes  {name}. Confirm it with --unmark");
        return Ok(Standing::NowPasses);
    }
    let still_fails = |timing: &u64| {
        sim::run(&saved.plan.with_timing(*timing)).verdict.broken.iter().any(|broken| saved.expects(broken))
    };
    let standing = if let Some(timing) = (saved.timings..TIMINGS_TO_UNMARK).find(still_fails) {
        saved.plan = saved.plan.with_timing(timing);
        println!("still fails {name}, under timing {timing}, which is now its own");
        Standing::FailsAsKnown
    } else {
        saved.known_failure = None;
        println!("unmarked    {name}");
        Standing::Passes
    };
    saved.save(path)?;
    Ok(standing)
}
