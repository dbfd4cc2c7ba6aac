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

/// Fails if `path`, which may not exist yet, is on a network file system.
pub(super) fn check_file_system(path: &Path) -> io::Result<()> {
    check_with_mount_table(path, fs::read("/proc/self/mounts").ok())
}

/// Only the mount table of Linux has the subtype of a FUSE mount, so it is preferred to `statfs`.
fn check_with_mount_table(path: &Path, mounts: Option<Vec<u8>>) -> io::Result<()> {
    let Some(path) = path.ancestors().find_map(|ancestor| ancestor.canonicalize().ok()) else {
        return Ok(());
    };
    let name = match mounts {
        Some(mounts) => {
            find_network_file_system(&String::from_utf8_lossy(&mounts), &path).map(str::to_owned)
        }
        None => query_network_file_system(&path)?,
    };
    match name {
        None => Ok(()),
        Some(name) => Err(io::Error::other(format!(
            "it is on a network file system, or one that is not known to be local ({name}), where \
             concurrent commits could overwrite each other; copy it to a local disk, or use an s3:// store"
        ))),
    }
}

/// Returns the type that `statfs` reports for `path`, unless it is local.
#[cfg(any(target_os = "linux", target_os = "android"))]
fn query_network_file_system(path: &Path) -> io::Result<Option<String>> {
    /// From `linux/magic.h` and the sources of ZFS: ext2 to ext4, XFS, Btrfs, F2FS, bcachefs, ZFS,
    /// overlay, tmpfs, ramfs, SquashFS and EROFS.
    const LOCAL_TYPES: [u32; 11] = [
        0xef53, 0x58465342, 0x9123683e, 0xf2f52010, 0xca451a4e, 0x2fc12fc1, 0x794c7630, 0x01021994,
        0x858458f6, 0x73717368, 0xe0f5e1e2,
    ];
    let magic = rustix::fs::statfs(path)?.f_type as u32;
    Ok((!LOCAL_TYPES.contains(&magic)).then(|| format!("type {magic:#x}; /proc is not mounted")))
}

#[cfg(any(target_vendor = "apple", target_os = "freebsd"))]
fn query_network_file_system(path: &Path) -> io::Result<Option<String>> {
    /// From `sys/mount.h` of both systems.
    const MNT_LOCAL: u64 = 0x1000;
    let status = rustix::fs::statfs(path)?;
    let name = status.f_fstypename.iter().take_while(|&&byte| byte != 0);
    let name = String::from_iter(name.map(|&byte| char::from(byte as u8)));
    // The option `local` of a FUSE mount sets the flag for a remote file system too.
    let is_local = u64::from(status.f_flags) & MNT_LOCAL != 0 && !name.contains("fuse");
    Ok((!is_local).then_some(name))
}

#[cfg(not(any(
    target_os = "linux",
    target_os = "android",
    target_vendor = "apple",
    target_os = "freebsd"
)))]
fn query_network_file_system(_: &Path) -> io::Result<Option<String>> {
    Ok(Some(format!("its type cannot be read on {}", std::env::consts::OS)))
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
    #[cfg(target_os = "linux")]
    fn statfs_decides_without_a_mount_table() {
        check_with_mount_table(Path::new("/dev/shm/missing/graph"), None).unwrap();
        let error = check_with_mount_table(Path::new("/proc/graph"), None).unwrap_err();
        assert!(error.to_string().contains("not known to be local (type 0x9fa0"), "{error}");
    }

    /// A known issue: the mount table of a virtual machine is the same whatever its host has mounted.
    #[test]
    #[should_panic(expected = "the directory is accepted")]
    fn a_network_file_system_that_the_host_has_mounted_is_refused() {
        let mounts = "host-nfs /mnt/shared virtiofs rw 0 0\n";
        let name = find_network_file_system(mounts, Path::new("/mnt/shared/graph"));
        assert!(name.is_some(), "the directory is accepted");
    }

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
