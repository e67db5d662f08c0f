//! Making files and directories durable.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;

use rustix::io::Errno;

/// A disk fails to read in units of no more than this.
const PAGE_BYTES: usize = 4096;

/// Whether an error means that there is no room.
pub fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

/// Whether an error is how a disk reports a bad sector, or a file system a wrong checksum.
pub fn is_unreadable(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::IO | Errno::BADMSG))
}

/// Reads a file's first `bytes` around its bad sectors. Those are given as ones, since zeros would pass for a torn write.
/// Gives where the last of them ends.
pub fn salvage(path: &Path, bytes: usize, buffer: &mut Vec<u8>) -> usize {
    let file = File::open(path);
    salvage_from(
        |page, offset| file.as_ref().is_ok_and(|file| file.read_exact_at(page, offset).is_ok()),
        bytes,
        buffer,
    )
}

fn salvage_from(read_at: impl Fn(&mut [u8], u64) -> bool, bytes: usize, buffer: &mut Vec<u8>) -> usize {
    let mut bad_through = 0;
    buffer.resize(bytes, 0);
    for (page, offset) in buffer.chunks_mut(PAGE_BYTES).zip((0..).step_by(PAGE_BYTES)) {
        if !read_at(page, offset as u64) {
            page.fill(u8::MAX);
            bad_through = offset + page.len();
        }
    }
    bad_through
}

/// The directory that holds a file.
pub fn parent(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

/// Makes a file's name durable, or its absence.
pub fn sync_parent(path: &Path) -> io::Result<()> {
    File::open(parent(path))?.sync_all()
}

/// Makes a directory, and those above it, durably.
pub fn create_dir(path: &Path) -> io::Result<()> {
    let missing = path.ancestors().take_while(|dir| !dir.as_os_str().is_empty() && !dir.exists()).count();
    fs::create_dir_all(path)?;
    path.ancestors().take(missing).try_for_each(sync_parent)
}

/// After a crash, the file has all of its old content or all of the new.
pub fn replace(path: &Path, content: &[u8]) -> io::Result<()> {
    replace_prepared(path, content, |_| ())
}

/// The same for a file that is to be overwritten in place. Btrfs is asked not to copy it then, which would need room.
pub fn replace_for_overwriting(path: &Path, content: &[u8]) -> io::Result<()> {
    replace_prepared(path, content, |_file| {
        #[cfg(target_os = "linux")]
        if let Ok(flags) = rustix::fs::ioctl_getflags(_file) {
            // Other file systems refuse the flag.
            let _ = rustix::fs::ioctl_setflags(_file, flags | rustix::fs::IFlags::NOCOW);
        }
    })
}

/// Whether a file is on Btrfs, and was not made by [`replace_for_overwriting`].
pub fn is_copied_on_write(_path: &Path) -> bool {
    #[cfg(target_os = "linux")]
    if let Ok(file) = File::open(_path) {
        const BTRFS: u32 = 0x9123_683e;
        return rustix::fs::fstatfs(&file).is_ok_and(|disk| u32::try_from(disk.f_type) == Ok(BTRFS))
            && rustix::fs::ioctl_getflags(&file)
                .is_ok_and(|flags| !flags.contains(rustix::fs::IFlags::NOCOW));
    }
    false
}

fn replace_prepared(path: &Path, content: &[u8], prepare: impl FnOnce(&File)) -> io::Result<()> {
    let draft = path.with_added_extension("new");
    let mut file = File::create(&draft)?;
    prepare(&file);
    file.write_all(content)?;
    file.sync_all()?;
    fs::rename(&draft, path)?;
    sync_parent(path)
}

/// Makes `to` a directory of hard links to the files in `from`, durably. What it held before is removed.
pub fn link_all(from: &Path, to: &Path) -> io::Result<()> {
    if to.exists() {
        fs::remove_dir_all(to)?;
    }
    create_dir(to)?;
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        if entry.file_type()?.is_file() {
            fs::hard_link(entry.path(), to.join(entry.file_name()))?;
        }
    }
    File::open(to)?.sync_all()
}

/// A file's content, if it exists.
pub fn read_if_present(path: &Path) -> io::Result<Option<Vec<u8>>> {
    match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        outcome => outcome.map(Some),
    }
}

/// Opens a file that only one process may hold. The lock ends with the process, however that ends.
pub fn lock(path: &Path) -> anyhow::Result<File> {
    let file = File::options().create(true).append(true).open(path)?;
    match file.try_lock() {
        Ok(()) => Ok(file),
        Err(fs::TryLockError::WouldBlock) => {
            anyhow::bail!("another process holds {}; stop it first", path.display())
        }
        Err(fs::TryLockError::Error(error)) => Err(error.into()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bad_sector_costs_its_own_page_alone() {
        let read_at = |page: &mut [u8], offset| {
            page.fill(7);
            offset != 4096
        };
        let mut buffer = Vec::new();
        assert_eq!(salvage_from(read_at, 9000, &mut buffer), 8192);
        assert_eq!(buffer, [vec![7; 4096], vec![u8::MAX; 4096], vec![7; 808]].concat());
    }
}
