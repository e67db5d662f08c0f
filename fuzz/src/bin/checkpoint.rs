//! A site's checkpoint.

#![no_main]

use std::sync::{Arc, LazyLock};

use safezone_protocol::{LogId, Span, Tick};
use safezone_rules::{Batch, RuleSet};
use safezone_site::Checkpoint;
use safezone_site::window::{Pane, Window};

static RULES: LazyLock<Arc<RuleSet>> = LazyLock::new(|| rules("mean(x)"));

/// Has several generations, a fill, an offset, a long window, and full tables of groups, one of them shared. It lacks its checksum.
static VALID: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let mut window = Window::new(rules("variance(x)"), LogId(1));
    (1..4).for_each(|step| push(&mut window, Tick(90_000 + 15 * step)));
    window.install(rules("mean(x * x * x)"), window.tick() + 1);
    window.handle_filled(window.wanted_fill().unwrap());
    (4..8).for_each(|step| push(&mut window, Tick(90_000 + 15 * step)));
    let mut file = Vec::new();
    Checkpoint { window, keys: Default::default(), segments: Vec::new() }.encode(&mut file).unwrap();
    file.truncate(file.len() - 4);
    file
});

libfuzzer_sys::fuzz_target!(|edits: Vec<(u16, u8, &[u8])>| {
    // Random bytes would never get past the rules' text, so the input says what to replace in a valid file.
    let mut file = VALID.clone();
    for (at, removed, inserted) in edits {
        let at = usize::from(at) % (file.len() + 1);
        file.splice(at..file.len().min(at + usize::from(removed % 8)), inserted.iter().copied());
    }
    file.extend(crc32fast::hash(&file).to_le_bytes());

    // Whatever is accepted must work as a window.
    let Ok(Checkpoint { mut window, keys, .. }) = Checkpoint::decode(&file, &RULES) else { return };
    keys.iter().for_each(drop);
    for ticks in [0, 15, 60, 50_000] {
        let tick = Tick((window.tick().0 + ticks).next_multiple_of(15));
        push(&mut window, tick);
        window.seal(tick, |_, _| true);
    }
});

fn rules(value: &str) -> Arc<RuleSet> {
    let source = format!(
        "window = '6s'\n[fields]\nk = {{ type = 'string' }}\nx = {{ type = 'number' }}\n\
         [[rule]]\nname = 'a'\nvalue = '{value}'\nabove = 1\n\
         [[rule]]\nname = 'b'\nvalue = 'rate()[1h] / rate() offset 3s'\nby = ['k']\nmax_groups = 3\nabove = 1\n\
         [[rule]]\nname = 'd'\nvalue = 'mean(x)'\nby = ['k']\nmax_groups = 3\nabove = 1\n\
         [[rule]]\nname = 'e'\nvalue = 'mean(x > 0)'\nby = ['k']\nmax_groups = 3\nabove = 1\n"
    );
    Arc::new(RuleSet::parse(&source).unwrap())
}

fn push(window: &mut Window, tick: Tick) {
    let position = window.position() + 1;
    let keys = ["steady".into(), position.to_string()].iter().collect();
    let batch = Batch { records: 2, columns: vec![vec![0, 1], vec![7, -300]], dictionaries: vec![keys], ..Batch::default() };
    // An edit can change the fields, and a batch must fit them.
    let fits = window.rules().fields() == RULES.fields();
    let pane = Pane::of(window.rules(), &if fits { batch } else { Batch::default() });
    window.push_pane(tick, Span { first: position, last: position }, &pane);
}
