//! Which uploads a node refuses, and with which error.

mod finality;

use onesum_protocol::api::{self, ErrorCode};
use onesum_protocol::{AbortReason, Device, Digest, Entry, RoundNumber, SigningKey, Verdict};
use onesum_quorum::testing::TestReplicas;
use onesum_testing::wait_for_value;

use super::harness::{Cluster, Phone, get_code, send};

fn build_chunked_body(bytes: bytes::Bytes) -> reqwest::Body {
    reqwest::Body::wrap_stream(futures::stream::iter([std::io::Result::Ok(bytes)]))
}

#[tokio::test(flavor = "multi_thread")]
async fn a_chunked_body_gets_a_receipt_once_it_is_complete() {
    let cluster = Cluster::new(7);
    let node = cluster.start_node().await;
    let round = cluster.fetch_open_round(&node).await;
    let [phone] = cluster.prepare_phones(&round, 1).try_into().ok().unwrap();
    let send_chunked = |bytes| send(node.build_upload(&phone).body(build_chunked_body(bytes)));
    let prefix = phone.body.slice(..phone.body.len() - 1);
    assert_eq!(
        get_code(send_chunked(prefix).await),
        Some(ErrorCode::IncompleteBody)
    );
    send_chunked(phone.body.clone()).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn bad_input_gets_a_specific_error_and_changes_nothing() {
    let cluster = Cluster::new(7);
    let node = cluster.start_node().await;
    let round = cluster.fetch_open_round(&node).await;
    let [phone, other] = cluster.prepare_phones(&round, 2).try_into().ok().unwrap();
    let with_entry = |entry| {
        node.build_upload(&Phone {
            entry,
            ..phone.clone()
        })
    };
    let Entry {
        header_digest,
        proof_digest,
        ..
    } = phone.entry;
    let sign_again = |header_digest, proof_digest| {
        with_entry(Entry::sign(
            &round,
            &phone.device,
            header_digest,
            proof_digest,
        ))
    };
    // The magic and the version of release 0.4.0, and its 272 bytes of fields as zeros.
    let old_entry = format!("MVNFTgE{}==", "A".repeat(363));
    let put = |path: &str| {
        node.http
            .put(format!("{}{path}", node.url))
            .body(phone.body.clone())
    };

    let cases = [
        (
            node.build_upload(&phone).body(phone.body.slice(1..)),
            ErrorCode::WrongLength,
        ),
        (
            node.build_upload(&phone).body(phone.body.repeat(2)),
            ErrorCode::WrongLength,
        ),
        (
            (node.build_upload(&phone)).body(build_chunked_body(other.body.clone())),
            ErrorCode::WrongDigest,
        ),
        (
            node.build_upload(&phone).body(other.body.clone()),
            ErrorCode::WrongDigest,
        ),
        (node.build_resumed_upload(&phone, 1), ErrorCode::WrongOffset),
        (
            node.build_upload(&phone).header(api::OFFSET_HEADER, "-1"),
            ErrorCode::BadRequest,
        ),
        (
            with_entry(Entry {
                header_digest: Digest::default(),
                ..phone.entry
            }),
            ErrorCode::InvalidSignature,
        ),
        (with_entry(other.entry), ErrorCode::BadRequest),
        (
            sign_again(Digest::default(), proof_digest),
            ErrorCode::WrongDigest,
        ),
        (
            sign_again(header_digest, Digest::default()),
            ErrorCode::WrongDigest,
        ),
        (
            put(&phone.build_path()).header(api::ENTRY_HEADER, old_entry),
            ErrorCode::UpgradeRequired,
        ),
        (
            node.build_upload(&phone)
                .header(api::OFFSET_HEADER, phone.body.len()),
            ErrorCode::BadRequest,
        ),
        (
            node.build_upload(&Phone::prepare(
                &round,
                Device::enroll(&SigningKey::generate()),
            )),
            ErrorCode::InvalidCredential,
        ),
        (
            node.build_upload(&Phone {
                round: RoundNumber(2),
                ..phone.clone()
            }),
            ErrorCode::RoundNotOpen,
        ),
        (
            node.build_upload(&Phone {
                round: RoundNumber(u64::MAX),
                ..phone.clone()
            }),
            ErrorCode::RoundNotOpen,
        ),
        (
            node.build_upload(&Phone {
                round: RoundNumber(0),
                ..phone.clone()
            }),
            ErrorCode::BadRequest,
        ),
        (put(&phone.build_path()), ErrorCode::BadRequest),
        (
            put(&phone.build_path()).header(api::ENTRY_HEADER, "not base64"),
            ErrorCode::InvalidEntry,
        ),
        (put("/rounds/1/updates/%ff"), ErrorCode::BadRequest),
        (put("/v2"), ErrorCode::NotFound),
    ];
    for (index, (request, expected_code)) in cases.into_iter().enumerate() {
        assert_eq!(
            get_code(send(request).await),
            Some(expected_code),
            "case {index}"
        );
    }
    assert_eq!(cluster.count_blobs("checkpoints").await, 0);

    cluster.assert_receipt(&phone, &node.upload(&phone).await.unwrap());
    cluster.close_round().await;
    assert_eq!(
        cluster.fetch_members(&node, phone.round).await.entries(),
        [phone.entry]
    );
    assert_eq!(
        get_code(node.upload(&other).await),
        Some(ErrorCode::RoundClosed)
    );
    assert_eq!(
        get_code(
            node.upload(&Phone {
                round: RoundNumber(2),
                ..other
            })
            .await
        ),
        Some(ErrorCode::InvalidSignature)
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn an_unselected_device_is_refused() {
    let cluster = Cluster::with_enclave(TestReplicas::with_parameters(|parameters| {
        parameters.selection_ppm = 500_000
    }));
    let node = cluster.start_node().await;
    let round = cluster.fetch_open_round(&node).await;
    let find_device = |is_selected| {
        let mut devices =
            std::iter::repeat_with(|| Device::enroll(&cluster.enclave.fixture.enrolment_key));
        devices
            .find(|device| round.is_selected(device.id()) == is_selected)
            .unwrap()
    };
    let (selected, device) = (
        Phone::prepare(&round, find_device(true)),
        find_device(false),
    );
    let Entry {
        header_digest,
        proof_digest,
        ..
    } = selected.entry;
    let unselected = Phone {
        entry: Entry::sign(&round, &device, header_digest, proof_digest),
        device,
        ..selected.clone()
    };
    assert_eq!(
        get_code(node.upload(&unselected).await),
        Some(ErrorCode::NotSelected)
    );
    cluster.assert_receipt(&selected, &node.upload(&selected).await.unwrap());
}

#[tokio::test(flavor = "multi_thread")]
async fn revocation_applies_from_the_next_upload_and_spares_a_receipted_one() {
    let cluster = Cluster::new(1);
    let node = cluster.start_node().await;
    let member = cluster.fill_round(&node, 1).await.remove(0);
    let admin = cluster.verify_ledger().await;
    admin
        .revoke_devices(&[member.device.id(); 2])
        .await
        .unwrap();
    cluster.assert_receipt(&member, &node.upload(&member).await.unwrap());

    cluster.close_round().await;
    let outcome = cluster.fetch_outcome(&node, member.round).await;
    assert_eq!(
        (outcome.outcome().verdict, outcome.outcome().members.count),
        (
            Verdict::Aborted {
                reason: AbortReason::TooFewMembers,
                released: None
            },
            1
        )
    );
    let next = Phone::prepare(
        &cluster.fetch_open_round(&node).await,
        member.device.clone(),
    );
    assert_eq!(get_code(node.upload(&next).await), Some(ErrorCode::Revoked));
    admin
        .reinstate_devices(&[member.device.id()])
        .await
        .unwrap();
    let receipt = wait_for_value(async || node.upload(&next).await.ok()).await;
    cluster.assert_receipt(&next, &receipt);
}
