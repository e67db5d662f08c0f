//! Child processes that cannot outlive us.

use std::fs::{self, File};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command, ExitStatus, Stdio};

use anyhow::Context;
use rustix::process::{Pid, Resource, Rlimit, Signal};
use serde::{Deserialize, Serialize};

/// A process group that dies with this process, be it by a panic or by `kill -9`.
///
/// Its leader is a shell that waits for the end of a pipe which only we hold, and then kills the group.
pub struct Group {
    reaper: Child,
}

impl Group {
    /// An empty group.
    pub fn new() -> anyhow::Result<Self> {
        raise_open_file_limit();
        let reaper = Command::new("/bin/sh")
            .args(["-c", "trap '' HUP INT TERM; read _; kill -s KILL 0"])
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .process_group(0)
            .spawn()
            .context("cannot start /bin/sh")?;
        Ok(Self { reaper })
    }

    /// Starts a command in the group.
    pub fn spawn(&self, command: &mut Command) -> anyhow::Result<Child> {
        let child = command.stdin(Stdio::null()).process_group(self.reaper.id().cast_signed()).spawn();
        child.with_context(|| format!("cannot start {}; is it installed?", command.get_program().display()))
    }
}

impl Drop for Group {
    fn drop(&mut self) {
        // Waiting closes the pipe first.
        let _ = self.reaper.wait();
    }
}

/// A load on 800 sites needs more than the usual 1,024 files. Children inherit the limit.
fn raise_open_file_limit() {
    let maximum = rustix::process::getrlimit(Resource::Nofile).maximum;
    let _ = rustix::process::setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
}

/// What a process is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// Takes records.
    Site,
    /// Decides statuses, or stands by.
    Coordinator,
    /// A member of the coordinators' store.
    Etcd,
}

/// One node's entry in `cluster.json`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry {
    /// What it is.
    pub role: Role,
    /// Unique in its cluster.
    pub name: String,
    /// Which of its site's two processes it is, if that is a pair. Both have the site's name.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub member: Option<String>,
    /// The process that was last started for it.
    pub pid: u32,
    /// Where it serves HTTP, without a final slash.
    pub url: String,
    /// Its data directory.
    pub data: PathBuf,
    /// The command that starts it, from any directory.
    pub argv: Vec<String>,
}

/// A node that can be killed and started again.
pub struct Process {
    /// How to reach it and start it.
    pub entry: Entry,
    /// The file that takes its output.
    pub log: PathBuf,
    child: Option<Child>,
}

impl Process {
    /// A node that has not been started.
    pub fn new(entry: Entry, log: PathBuf) -> Self {
        Self { entry, log, child: None }
    }

    /// Starts it, after killing what runs under its name.
    pub fn start(&mut self, group: &Group) -> anyhow::Result<()> {
        self.kill();
        let log = File::options().create(true).append(true).open(&self.log);
        let log = log.with_context(|| format!("cannot open {}", self.log.display()))?;
        let mut command = Command::new(&self.entry.argv[0]);
        let child = group.spawn(command.args(&self.entry.argv[1..]).stdout(log.try_clone()?).stderr(log))?;
        self.entry.pid = child.id();
        self.child = Some(child);
        Ok(())
    }

    /// Whether it was started and has not been seen to end. A paused process is running.
    pub fn is_running(&self) -> bool {
        self.child.is_some()
    }

    /// Its exit status, once, if it has ended without being killed by [`Self::kill`].
    pub fn reap(&mut self) -> Option<ExitStatus> {
        let status = self.child.as_mut()?.try_wait().ok()??;
        self.child = None;
        Some(status)
    }

    /// `kill -9`, and waits until it is gone.
    pub fn kill(&mut self) {
        if let Some(mut child) = self.child.take() {
            let _ = child.kill();
            let _ = child.wait();
        }
    }

    /// `kill -9`, without waiting.
    pub fn crash(&self) {
        self.signal(Signal::KILL);
    }

    /// Freezes it. Its kernel goes on accepting connections and bytes.
    pub fn pause(&self) {
        self.signal(Signal::STOP);
    }

    /// Wakes it.
    pub fn resume(&self) {
        self.signal(Signal::CONT);
    }

    /// Asks it to stop cleanly.
    pub fn terminate(&self) {
        self.signal(Signal::TERM);
        self.resume();
    }

    fn signal(&self, signal: Signal) {
        if let Some(child) = &self.child {
            let _ = rustix::process::kill_process(Pid::from_child(child), signal);
        }
    }

    /// The end of its output, for an error message.
    pub fn log_tail(&self) -> String {
        let log = fs::read(&self.log).unwrap_or_default();
        let log = String::from_utf8_lossy(&log);
        let lines: Vec<_> = log.lines().collect();
        lines[lines.len().saturating_sub(20)..].join("\n")
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.kill();
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::process::ExitStatusExt;

    use super::*;

    #[test]
    fn even_a_paused_child_dies_with_its_group() {
        let group = Group::new().unwrap();
        let mut child = group.spawn(Command::new("sleep").arg("600")).unwrap();
        rustix::process::kill_process(Pid::from_child(&child), Signal::STOP).unwrap();
        drop(group);
        assert!(child.wait().unwrap().signal().is_some());
    }
}
