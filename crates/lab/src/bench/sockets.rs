//! The kernel's counts for TCP connections, through `ss`.

use std::collections::HashMap;
use std::process::Command;

/// Packets, and the bytes of their payload.
type Counts = (u64, u64);

/// Remembers each connection's counts. What one spends between its last reading and its end is lost.
#[derive(Default)]
pub struct Sockets {
    last: HashMap<u64, Counts>,
}

struct Connection {
    inode: u64,
    pid: u32,
    counts: Counts,
}

impl Sockets {
    /// What each process has spent since the last call, on connections that it made to `ports`.
    pub fn read(&mut self, ports: &[u16]) -> HashMap<u32, Counts> {
        let filter: Vec<_> = ports.iter().map(|port| format!("dport = :{port}")).collect();
        let listing =
            Command::new("ss").args(["-tinpeHO", "state", "established", &filter.join(" or ")]).output();
        let listing = listing.map(|output| output.stdout).unwrap_or_default();
        let last = std::mem::take(&mut self.last);
        let mut by_pid = HashMap::<u32, Counts>::new();
        for Connection { inode, pid, counts } in String::from_utf8_lossy(&listing).lines().filter_map(parse) {
            let (before, spent) =
                (last.get(&inode).copied().unwrap_or_default(), by_pid.entry(pid).or_default());
            spent.0 += counts.0.saturating_sub(before.0);
            spent.1 += counts.1.saturating_sub(before.1);
            self.last.insert(inode, counts);
        }
        by_pid
    }
}

fn parse(line: &str) -> Option<Connection> {
    let number = |key: &str| line.split_once(key)?.1.split([' ', ',']).next()?.parse::<u64>().ok();
    // `ss` leaves out a count of 0.
    let both = |sent, received| number(sent).unwrap_or(0) + number(received).unwrap_or(0);
    Some(Connection {
        inode: number(" ino:")?,
        pid: number(",pid=")?.try_into().ok()?,
        counts: (both(" segs_out:", " segs_in:"), both(" bytes_sent:", " bytes_received:")),
    })
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_line_gives_both_directions() {
        let line = "0 0 127.0.0.1:40112 127.0.0.1:17001 users:((\"safezone\",pid=77,fd=9)) ino:5150 sk:1 cubic \
                    bytes_sent:300 bytes_acked:301 bytes_received:40 segs_out:12 segs_in:9 data_segs_out:7";
        let connection = super::parse(line).unwrap();
        assert_eq!((connection.inode, connection.pid, connection.counts), (5150, 77, (21, 340)));
    }
}
