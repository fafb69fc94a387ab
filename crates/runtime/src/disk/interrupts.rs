//! Keeping a node off the processor that takes its disk's interrupts.
//!
//! A disk with one queue, as on SATA or in many virtual machines, interrupts one processor. There a
//! kernel thread then finishes each write, sends its flush and wakes the node, and the scheduler
//! likes to run a thread where it was woken. Every write of every node on that disk would wait for
//! this one's turn to end.

use std::fs::{self, File};
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::path::Path;

use rustix::fs::{major, minor};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use super::AMPLE_PROCESSORS;

/// Binds the calling thread, and those that it starts.
pub fn keep_off(processor: usize) {
    let Ok(mut allowed) = sched_getaffinity(None) else { return };
    if processor < CpuSet::MAX_CPU && allowed.count() as usize >= AMPLE_PROCESSORS {
        allowed.unset(processor);
        if sched_setaffinity(None, &allowed).is_ok() {
            tracing::info!(processor, "leaving a processor to the disk's interrupts");
        }
    }
}

/// The one that takes all of the interrupts, if there is one and Linux says which.
pub fn processor(disk: &File) -> Option<usize> {
    let about = disk.metadata().ok()?;
    let device = if about.file_type().is_block_device() { about.rdev() } else { about.dev() };
    let name = format!("/sys/dev/block/{}:{}", major(device), minor(device));
    processor_of(&fs::canonicalize(name).ok()?, Path::new("/sys/kernel/irq"))
}

/// `device` is a folder in sysfs, which lies within those of its whole disk and its controller.
fn processor_of(device: &Path, interrupts: &Path) -> Option<usize> {
    let nearest = |name| device.ancestors().find_map(|path| fs::read_dir(path.join(name)).ok());
    if nearest("mq")?.count() > 1 {
        return None;
    }
    let busiest = nearest("msi_irqs")?.filter_map(|interrupt| {
        let counts = interrupts.join(interrupt.ok()?.file_name()).join("per_cpu_count");
        let counts = fs::read_to_string(counts).ok()?;
        counts.trim().split(',').map(|count| count.parse::<u64>().ok()).zip(0..).max()
    });
    busiest.max().map(|(_, processor)| processor)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_disk_with_one_queue_has_a_processor() {
        let sysfs = tempfile::tempdir().unwrap();
        let make = |path: &str, text| {
            let path = sysfs.path().join(path);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, text).unwrap();
        };
        let find = || processor_of(&sysfs.path().join("pci/sda/sda1"), &sysfs.path().join("irq"));
        assert_eq!(find(), None);

        for name in ["pci/msi_irqs/35", "pci/msi_irqs/36", "pci/sda/mq/0"] {
            make(name, "");
        }
        make("irq/35/per_cpu_count", "3,0,0,0\n");
        make("irq/36/per_cpu_count", "0,90,1200,0\n");
        assert_eq!(find(), Some(2));

        make("pci/sda/mq/1", "");
        assert_eq!(find(), None);
    }
}
