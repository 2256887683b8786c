//! The sealed record and the codecs.

use onesum_log::*;
use onesum_protocol::*;

use crate::common::*;

#[test]
fn a_restart_keeps_the_key_the_vote_and_the_lock() {
    let (mut cluster, state) = Cluster::start(4);
    let (process, command) = (cluster.get_process(1), build_release(&state, 0, 0));
    process
        .send(&build_vote_request(&state, 1, &command, None))
        .unwrap();
    process
        .send(&Request::HoldLock(forge_proof(&state, 1, &command)))
        .unwrap();
    let reply = process.send(&build_adoption(&state)).unwrap();
    assert!(
        matches!(&reply, Reply::Adopted { acceptor, .. } if acceptor.vote.is_some() && acceptor.lock.is_some())
    );
    process.restart(9);
    assert_eq!(process.send(&build_adoption(&state)), Ok(reply));
}

#[test]
fn a_vote_takes_effect_only_once_it_is_stored() {
    let (mut cluster, state) = Cluster::start(4);
    let [first, second] =
        [0, 1].map(|set_id| build_vote_request(&state, 0, &build_release(&state, 0, set_id), None));
    let process = cluster.get_process(1);
    drop(process.replica.handle_request(&first, &process.host));
    // The write reaches the disk, but is reported as failed.
    let stored_disk = process.disk.clone();
    let result = process
        .replica
        .handle_request(&first, &process.host)
        .commit(|bytes| {
            process.disk = bytes.to_vec();
            Err("sync failed")
        });
    assert_eq!(result, Err("sync failed"));
    process.send(&Request::GetState).unwrap();
    assert_eq!(process.disk, stored_disk);
    process.send(&second).unwrap();
}

#[test]
fn a_new_key_is_stored_before_the_first_response() {
    let Process { config, host, .. } = Cluster::start_empty(4).get_process(0).clone();
    let mut replica = Replica::start_empty(config, &derive_ballot_seed(9));
    let mut commit = |result| {
        replica
            .handle_request(&Request::GetState, &host)
            .commit(|_| result)
    };
    assert_eq!(commit(Err("disk full")), Err("disk full"));
    assert_eq!(commit(Ok(())), Ok(Response(Ok(Reply::State(None)))));
    assert_eq!(
        commit(Err("no store is due")),
        Ok(Response(Ok(Reply::State(None))))
    );
}

#[test]
fn a_foreign_older_or_truncated_record_is_refused() {
    let (mut cluster, _) = Cluster::start(4);
    let other_disk = cluster.get_process(1).disk.clone();
    let Process {
        config, mut disk, ..
    } = cluster.get_process(0).clone();
    let restore = |bytes: &[u8]| Replica::restore(config.clone(), bytes, &[9; 32]).err();
    assert_eq!(restore(&other_disk), Some(RecordError::OtherReplica));
    for length in 0..disk.len() {
        assert!(matches!(
            restore(&disk[..length]),
            Some(RecordError::Malformed(_))
        ));
    }
    disk[4] = 1;
    let error = DecodeError::UnsupportedVersion {
        name: "log record",
        version: 1,
    };
    assert_eq!(restore(&disk), Some(error.into()));
}

/// Signatures are deterministic, so this pins every digest context and every signed encoding.
#[test]
fn a_known_history_has_a_known_encoding() {
    let (mut cluster, genesis) = Cluster::start(4);
    cluster.start_process(Platform::new(1, 0), 9);
    let state = cluster.join_replica(&genesis, 1);
    let state = cluster.finish_round(&state, 0);
    cluster.start_process(Platform::new(2, 0), 10);
    let join = Command::Join(cluster.get_process(2).offer_key(&state).unwrap().into());
    let request = build_vote_request(&state, 1, &join, Some(forge_proof(&state, 0, &join)));
    cluster.get_process(0).send(&request).unwrap();
    // Release 0.5.0 wrote the same bytes.
    assert_eq!(
        Digest::hash_bytes(&cluster.get_process(0).disk).to_string(),
        "bf407e77fd38e797f72b93d4c099888733640dfb0d3823d00933a4151fdb5037"
    );
}

#[test]
fn no_changed_byte_reaches_an_adopted_state() {
    let (mut cluster, genesis) = Cluster::start(4);
    let behind = cluster.processes[3].take().unwrap();
    let state = cluster.finish_round(&genesis, 0);
    let bytes = build_adoption(&state).to_bytes();
    let mut adoption_count = 0;
    // The stride is odd and shorter than a key, so it reaches every digest, key and signature.
    for offset in (0..bytes.len()).step_by(7) {
        let (mut altered, mut process) = (bytes.clone(), behind.clone());
        altered[offset] ^= 1;
        let is_adopted =
            Request::from_bytes(&altered).is_ok_and(|request| process.send(&request).is_ok());
        // Only the signatures of the held genesis link are ignored.
        assert_eq!(
            process.replica.state(),
            Some(if is_adopted { &state } else { &genesis })
        );
        adoption_count += usize::from(is_adopted);
    }
    assert!(adoption_count <= (6 * 65usize).div_ceil(7) + 1);
}

#[test]
fn only_a_record_with_a_group_has_a_version_that_release_0_5_cannot_read() {
    let (mut cluster, state) = Cluster::start(4);
    let mut releases = [0, 1].map(|task_index| build_release(&state, task_index, 0));
    releases.sort_by_key(Command::find_round_task);
    let commands = [releases[0].clone(), Command::Group(releases.into())];
    for (replica_index, (command, version)) in (0..).zip(commands.iter().zip([2, 3])) {
        let process = cluster.get_process(replica_index);
        assert_eq!(process.disk[4], 2);
        let request = Request::HoldLock(forge_proof(&state, 1, command));
        process.send(&request).unwrap();
        assert_eq!(process.disk[4], version);
        let reply = process.send(&build_adoption(&state));
        process.restart(9);
        assert_eq!(process.send(&build_adoption(&state)), reply);
    }
}
