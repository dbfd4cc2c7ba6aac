//! Refuses network file systems, whose cached directory listings would hide another host's claims.

use std::path::{Path, PathBuf};
use std::{fs, io};

/// Any other type is refused: no list of the network file systems is complete. `9p`, `drvfs`,
/// `prl_fs`, `vboxsf` and `virtiofs` share a directory of this host with its virtual machine.
const LOCAL_FILE_SYSTEMS: &str = "9p apfs aufs bcachefs btrfs cramfs devtmpfs drvfs ecryptfs erofs \
    exfat ext2 ext3 ext4 f2fs fakeowner fuseblk hfsplus iso9660 jffs2 jfs nilfs2 ntfs ntfs3 overlay \
    prl_fs ramfs reiserfs rootfs selfowner shiftfs squashfs tmpfs ubifs udf vboxsf vfat virtiofs \
    wslfs xfs zfs";

/// Most FUSE file systems are clients of a server or a bucket. These keep their files on this host.
const LOCAL_FUSE_SUBTYPES: [&str; 8] =
    ["bindfs", "encfs", "fuse-overlayfs", "gocryptfs", "grpcfuse", "mergerfs", "osxfs", "unionfs"];

/// Fails if `path`, which may not exist yet, is on a network file system. Only Linux can tell.
pub(super) fn check_file_system(path: &Path) -> io::Result<()> {
    let existing_path = path.ancestors().find_map(|ancestor| ancestor.canonicalize().ok());
    let Some((path, mounts)) = existing_path.zip(fs::read("/proc/self/mounts").ok()) else {
        return Ok(());
    };
    match find_network_file_system(&String::from_utf8_lossy(&mounts), &path) {
        None => Ok(()),
        Some(name) => Err(io::Error::other(format!(
            "it is on a network file system, or one that is not known to be local ({name}), where \
             concurrent commits could overwrite each other; copy it to a local disk, or use an s3:// store"
        ))),
    }
}

/// Returns the type of the mount that holds `path`, unless it is local.
fn find_network_file_system<'a>(mounts: &'a str, path: &Path) -> Option<&'a str> {
    let mounts = mounts.lines().filter_map(|line| {
        let mut fields = line.split(' ').skip(1);
        Some((unescape_path(fields.next()?), fields.next()?))
    });
    // Of equal mount points the last is on top, and `max_by_key` returns the last.
    let ancestors = mounts.filter(|(mount_point, _)| path.starts_with(mount_point));
    let (_, name) = ancestors.max_by_key(|(mount_point, _)| mount_point.as_os_str().len())?;
    let is_remote = match name.strip_prefix("fuse.") {
        Some(subtype) => !LOCAL_FUSE_SUBTYPES.contains(&subtype),
        None => !LOCAL_FILE_SYSTEMS.split(' ').any(|local_name| local_name == name),
    };
    is_remote.then_some(name)
}

fn unescape_path(text: &str) -> PathBuf {
    let escapes = [("\\040", " "), ("\\011", "\t"), ("\\012", "\n"), ("\\134", "\\")];
    escapes.iter().fold(text.to_owned(), |text, (from, to)| text.replace(from, to)).into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_innermost_and_topmost_mount_decides() {
        let mounts = "fuse-overlayfs / fuse.fuse-overlayfs rw 0 0\n\
                      host:/export /mnt/shared\\040data nfs4 rw 0 0\n\
                      tmpfs /mnt/shared\\040data/scratch tmpfs rw 0 0\n\
                      auto.home /home autofs rw 0 0\n\
                      //host/home /home cifs rw 0 0\n\
                      bucket /bucket fuse.s3fs rw 0 0\n\
                      cluster /panasas panfs rw 0 0\n\
                      /dev/sdb1 /windows fuseblk rw 0 0\n";
        for (path, expected) in [
            ("/var/data", None),
            ("/mnt/shared data/graph", Some("nfs4")),
            ("/mnt/shared data2", None),
            ("/mnt/shared data/scratch/graph", None),
            ("/home", Some("cifs")),
            ("/bucket/graph", Some("fuse.s3fs")),
            ("/panasas/graph", Some("panfs")),
            ("/windows/graph", None),
        ] {
            assert_eq!(find_network_file_system(mounts, Path::new(path)), expected, "{path}");
        }
    }
}
