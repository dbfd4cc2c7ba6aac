//! Logs of large records.

use std::io::Write;
use std::time::Duration;

use futures::future::try_join_all;
use zograph_commit::format::{EncodedBatch, encode_row};
use zograph_commit::{Counter, NodeOptions, Result};
use zograph_emulator::Profile;
use zograph_table::encoding::write_varint;

use crate::cluster::{COUNTER_TREE, Cluster, create_write};

#[tokio::test(start_paused = true)]
async fn concurrent_readers_of_a_log_larger_than_their_memory_all_finish() -> Result<()> {
    let cluster = Cluster::start(1, Profile::S3, 2, false, NodeOptions::default()).await?;
    for index in 0..24 {
        cluster.get_main(0)?.write(create_write(&index.to_string(), "fill row 3 1000000")).await?;
    }
    let branch = cluster.get_main(1)?;
    let count_commits = async |_| {
        let mut commit_count = 0;
        while let length @ 1.. = branch.read_commits(1 + commit_count, 100).await?.len() {
            commit_count += length as u64;
        }
        Result::<u64>::Ok(commit_count)
    };
    assert_eq!(try_join_all((0..6).map(count_commits)).await?, [24; 6]);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn branches_whose_memtables_are_large_only_together_are_checkpointed() -> Result<()> {
    let cluster = Cluster::start(1, Profile::S3, 1, false, NodeOptions::default()).await?;
    let fill_branch = async |name: &str| {
        let branch = cluster.get_node(0).get_branch(name)?;
        branch.write(create_write("create", "create")).await?;
        for index in 0..16 {
            branch.write(create_write(&index.to_string(), "fill row 3 1000000")).await?;
        }
        Result::<()>::Ok(())
    };
    try_join_all(["a", "b", "c"].map(fill_branch)).await?;
    // Shorter than the time after which an idle committer takes a checkpoint.
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert!(cluster.sum_counter(Counter::Checkpoints) > 0);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn small_memtables_of_many_branches_do_not_block_writes() -> Result<()> {
    let (memory_bytes, cache_bytes) = (Some(48 << 20), 16 << 20);
    let options = NodeOptions { memory_bytes, cache_bytes, ..NodeOptions::default() };
    let cluster = Cluster::start(1, Profile::S3, 1, false, options).await?;
    // No branch reaches 1 MiB, and together they write more than the budget of 24 MiB.
    let fill_branch = async |branch_index: u64| {
        let branch = cluster.get_node(0).get_branch(&format!("agent-{branch_index}"))?;
        tokio::time::sleep(Duration::from_millis(branch_index * 20)).await;
        branch.write(create_write("create", "create")).await?;
        let mut commit_count = 0;
        for _ in 0..16 {
            let write = create_write(&commit_count.to_string(), "fill row 1 50000");
            commit_count += u64::from(branch.write(write).await.is_ok());
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
        Result::<u64>::Ok(commit_count)
    };
    assert_eq!(try_join_all((0..50).map(fill_branch)).await?, [16; 50]);
    Ok(())
}

/// Format 1 wrote batches of any size, but decoded only up to 1 GiB.
#[test]
fn a_batch_of_format_1_decodes_at_any_size() -> Result<()> {
    const ROW_COUNT: usize = 1_025;
    let row = encode_row(&(&b"key"[..], Some(&vec![0u8; 1 << 20][..])));
    // One record without a commit and edits, with the changes of one tree.
    let mut prefix = encode_row(&(1u8, None::<u8>, 0u8, 1u8, COUNTER_TREE)).to_vec();
    write_varint(&mut prefix, (ROW_COUNT * row.len()) as u64);
    let no_reply = [0];
    let parts = || [&prefix[..]].into_iter().chain([&row[..]; ROW_COUNT]).chain([&no_reply[..]]);
    let compress = || {
        let mut encoder = zstd::Encoder::new(Vec::new(), 1)?;
        encoder.set_pledged_src_size(Some(parts().map(|part| part.len() as u64).sum()))?;
        parts().try_for_each(|part| encoder.write_all(part))?;
        encoder.finish()
    };
    let body = compress().unwrap_or_else(|error| panic!("{error}")).into();
    let batch = EncodedBatch { previous_position: 0, last_position: 1, body, is_legacy: true }
        .decode("intent")?;
    let mut value_bytes = 0;
    batch.records[0].changes[0]
        .visit_rows(|_, value| value_bytes += value.map_or(0, |it| it.len()))?;
    assert_eq!(value_bytes, ROW_COUNT << 20);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_burst_gets_a_checkpoint_when_it_ends_and_not_before() -> Result<()> {
    let cluster = Cluster::start(3, Profile::S3, 1, true, NodeOptions::default()).await?;
    let branch = cluster.get_main(0)?;
    for index in 0..20 {
        branch
            .write(create_write(&format!("w{index}"), &format!("fill {index}- 50 10000")))
            .await?;
    }
    assert_eq!(cluster.sum_counter(Counter::Checkpoints), 0);
    // Small commits keep the role, and stay below the limit on intents.
    crate::cluster::run_increments(&cluster, 0..1, 20.0, 50, 10).await?;
    assert_eq!(cluster.sum_counter(Counter::Checkpoints), 1);
    Ok(())
}
