//! Each message's bytes, field by field. A field of `0xNN` bytes is written `NN*length`.

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_protocol::*;

const ENROLMENT: &str = "
    device_id   01*16
    device_key  02*32";

const DESCRIPTOR: &str = "
    task_digest       11*32
    round             0807060504030201
    spec_digest       12*32
    selection_seed    13*32
    seed_count        04";

const MEMBER_SET: &str = "
    count  e8030000
    root   21*32";

const VOTES: &str = "
    link_digest  2f*32
    vote_count   03000000
    vote  00 30*64
    vote  01 31*64
    vote  03 33*64";

const fn build_entry(device_byte: u8) -> Entry {
    let enrolment = Enrolment {
        device_id: DeviceId([device_byte; 16]),
        device_key: PublicKey([2; 32]),
    };
    Entry {
        credential: Credential {
            enrolment,
            signature: Signature([3; 64]),
        },
        header_digest: Digest([4; 32]),
        legacy_commitment: None,
        proof_digest: Digest([6; 32]),
        signature: Signature([7; 64]),
    }
}

fn describe_entry() -> String {
    format!(
        "{ENROLMENT}
        authority_signature  03*64
        header_digest        04*32
        proof_digest         06*32
        signature            07*64"
    )
}

fn build_outcome(verdict: Verdict) -> Outcome {
    Outcome {
        version: Version::V3,
        model_digest: ModelDigest([0x27; 32]),
        descriptor: Descriptor {
            task_digest: Digest([0x11; 32]),
            round: RoundNumber(0x0102_0304_0506_0708),
            spec_digest: Digest([0x12; 32]),
            seed_count: 4,
            selection_seed: [0x13; 32],
        },
        previous_digest: Digest([0x20; 32]),
        members: MemberSet {
            count: 1000,
            root: Digest([0x21; 32]),
        },
        list_digest: Digest([0x22; 32]),
        verdict,
    }
}

fn attach_votes<T>(statement: T) -> Certificate<T> {
    let votes = [0, 1, 3].map(|signer_index| Vote {
        signer_index,
        signature: Signature([0x30 + signer_index; 64]),
    });
    Certificate {
        statement,
        link_digest: Digest([0x2f; 32]),
        votes: votes.into(),
    }
}

/// Concatenates the bytes of each line, after the line's label.
fn parse_layout(layout: &str) -> Vec<u8> {
    let fields = layout
        .lines()
        .flat_map(|line| line.split_whitespace().skip(1));
    let parse_field = |field: &str| {
        let (bytes, count) = field.split_once('*').unwrap_or((field, "1"));
        hex::decode(bytes).unwrap().repeat(count.parse().unwrap())
    };
    fields.flat_map(parse_field).collect()
}

#[track_caller]
fn assert_layout<T: BorshSerialize + BorshDeserialize>(value: &T, size: usize, layout: &str) {
    let bytes = parse_layout(layout);
    assert_eq!(
        hex::encode(borsh::to_vec(value).unwrap()),
        hex::encode(&bytes)
    );
    assert_eq!(bytes.len(), size);
    assert_eq!(
        borsh::to_vec(&borsh::from_slice::<T>(&bytes).unwrap()).unwrap(),
        bytes
    );
}

/// `size` includes the header.
#[track_caller]
fn assert_document<T: Document>(document: &T, header: &[u8; 5], size: usize, layout: &str) {
    assert_layout(document, size - 5, layout);
    assert_eq!(
        document.to_bytes(),
        [&header[..], &parse_layout(layout)].concat()
    );
}

/// [`assert_document`] for a structure that also has its version byte when it is nested.
#[track_caller]
fn assert_versioned_document<T: Document>(
    document: &T,
    magic: &[u8; 4],
    size: usize,
    layout: &str,
) {
    let layout = format!("version 03 {layout}");
    assert_layout(document, size - 4, &layout);
    assert_eq!(
        document.to_bytes(),
        [&magic[..], &parse_layout(&layout)].concat()
    );
}

#[test]
fn task() {
    let mut parameters = TaskParameters {
        dimension: 2_000_000,
        value_bits: 32,
        max_clients: 65_535,
        selection_ppm: 1_000_000,
        schema_digest: None,
        enrolment_key: PublicKey([0x41; 32]),
        voting_keys: [0x42, 0x43, 0x44, 0x45]
            .map(|byte| PublicKey([byte; 32]))
            .into(),
        min_member_count: 1000,
        norm_bound: Some(258),
        first_round: RoundNumber(3),
        value_type: ValueType::Integers,
    };
    let describe = |schema_digest, value_type| {
        format!(
            "
        dimension      80841e00
        value_bits     20000000
        max_clients    ffff0000
        selection_ppm  40420f00
        schema_digest  {schema_digest}
        enrolment_key  41*32
        voting_keys    04000000 42*32 43*32 44*32 45*32
        min_member_count  e8030000
        norm_bound     01 0201000000000000
        first_round    0300000000000000
        value_type     {value_type}"
        )
    };
    assert_layout(&parameters, 203, &describe("00", "00"));
    parameters.schema_digest = Some(Digest([0x40; 32]));
    parameters.value_type = ValueType::NoisyFloats {
        level: 1,
        squared_radius: 2,
        scalar_count: 3,
        scalar_bound: 4,
    };
    let value_type = "02 01000000 0200000000000000 03000000 0400000000000000";
    assert_layout(&parameters, 259, &describe("01 40*32", value_type));
}

#[test]
fn key_file() {
    let bytes = SigningKey::from_seed(&[9; 32]).to_file_bytes();
    assert_eq!(*bytes, [&b"1SKY\x01"[..], &[9; 32]].concat());
}

#[test]
fn credential_and_entry() {
    let entry = build_entry(1);
    assert_document(
        &entry.credential,
        b"1SCR\x01",
        117,
        &format!("{ENROLMENT}\n signature 03*64"),
    );
    assert_document(&entry, b"1SEN\x02", 5 + Entry::SIZE, &describe_entry());
}

#[test]
fn announcement() {
    let round_key = RoundKey {
        statement: RoundKeyStatement {
            link_digest: Digest([0x2f; 32]),
            descriptor_digest: Digest([0x50; 32]),
            public_key: vec![0x53; 1216],
            attestation: Attestation {
                deployment_id: Digest([0x11; 32]),
                replica_index: 3,
                measurement: Digest([0x51; 32]),
                memory_cap_bytes: 64_000_000,
                ballot_key: PublicKey([0x52; 32]),
            },
        },
        signatures: ProcessSignatures {
            platform_signature: Signature([0x54; 64]),
            voting_signature: Signature([0x55; 64]),
            ballot_signature: Signature([0x56; 64]),
        },
    };
    let key_layout = "
        link_digest         2f*32
        descriptor_digest   50*32
        public_key          c0040000 53*1216
        deployment_id       11*32
        replica_index       03
        measurement         51*32
        memory_cap_bytes    0090d00300000000
        ballot_key          52*32
        platform_signature  54*64
        voting_signature    55*64
        ballot_signature    56*64";
    assert_layout(&round_key, 1581, key_layout);
    let announcement = Announcement {
        certificate: attach_votes(build_outcome(crate::scenario::STORAGE_LOST).descriptor),
        round_keys: vec![round_key; 3],
    };
    let layout = [
        DESCRIPTOR,
        VOTES,
        "\n key_count 03000000",
        &key_layout.repeat(3),
    ]
    .concat();
    assert_document(&announcement, b"1SAN\x02", 345 + 3 * 1581, &layout);
}

#[test]
fn chain() {
    let build_keys = |byte, count| vec![PublicKey([byte; 32]); count];
    let build_votes = |signer_index| {
        vec![Vote {
            signer_index,
            signature: Signature([0x30 + signer_index; 64]),
        }]
    };
    let (gap_start, first_round, last_outcome_digest) =
        (RoundNumber(2), RoundNumber(3), Digest([0x20; 32]));
    let genesis = Genesis {
        earlier_epochs: Vec::new(),
        tasks: vec![GenesisTask {
            spec_digest: Digest([0x12; 32]),
            gap_start,
            first_round,
            last_outcome_digest,
        }],
        delegate_key: Some(PublicKey([0x88; 32])),
        nonce: [0x89; 32],
    };
    let recovery = LinkKind::Recovery {
        base_digest: Digest([0x86; 32]),
        absent_indexes: vec![3],
        nonce: [0x87; 32],
    };
    for (kind, kind_size, kind_layout) in [
        (
            LinkKind::Genesis(genesis),
            154,
            "00 00000000 01000000 12*32 0200000000000000 0300000000000000 20*32 01 88*32 89*32",
        ),
        (LinkKind::RosterChange, 1, "01"),
        (recovery, 70, "02 86*32 01000000 03 87*32"),
    ] {
        let roster = Roster {
            deployment_id: Digest([0x11; 32]),
            authorities: Authorities {
                voting_keys: build_keys(0x81, 4),
                owner_keys: [PublicKey([0x82; 32]); 3],
            },
            platform_keys: build_keys(0x83, 4),
            enrolment_keys: vec![PublicKey([0x41; 32])],
            delegated_enrolment_keys: vec![onesum_protocol::DelegatedKey {
                key: PublicKey([0x42; 32]),
                expires_at: 259,
            }],
            measurements: vec![Digest([0x51; 32])],
        };
        let link = Link {
            proposal: LinkProposal {
                previous_digest: Digest([0x80; 32]),
                recovery_count: 1,
                roster,
                kind,
            },
            log_index: 258,
            members_digest: Digest([0x85; 32]),
            boundaries: vec![Boundary {
                task_id: TaskId(Digest([0x11; 32])),
                first_round,
                gap_start,
                last_outcome_digest,
            }],
            deleted_tasks: vec![(TaskId(Digest([0x13; 32])), RoundNumber(9))],
        };
        let signed = SignedLink {
            link,
            owner_votes: build_votes(1),
            replica_votes: build_votes(2),
        };
        let layout = format!(
            "
            links            01 01000000
            previous_digest  80*32
            recovery_count   01000000
            deployment_id    11*32
            voting_keys      04000000 81*128
            owner_keys       82*96
            platform_keys    04000000 83*128
            enrolment_keys   01000000 41*32
            delegated_keys   01000000 42*32 0301000000000000
            measurements     01000000 51*32
            kind             {kind_layout}
            log_index        0201000000000000
            members_digest   85*32
            boundaries       01000000 11*32 0300000000000000 0200000000000000 20*32
            deleted_tasks    01000000 13*32 0900000000000000
            owner_votes      01000000 01 31*64
            replica_votes    01000000 02 32*64"
        );
        assert_document(
            &EpochChain::from_links(vec![signed]),
            b"1SEC\x03",
            860 + kind_size,
            &layout,
        );
    }
    assert_document(
        &EpochChain::default(),
        b"1SEC\x03",
        10,
        "epochs 00 00000000",
    );
}

#[test]
fn receipt() {
    let statement = ReceiptStatement {
        task_digest: Digest([0x11; 32]),
        round: RoundNumber(258),
        device_id: DeviceId([1; 16]),
        entry_digest: Digest([0x61; 32]),
    };
    let receipt = Signed {
        statement,
        signer: PublicKey([0x62; 32]),
        signature: Signature([0x63; 64]),
    };
    let layout = "
        task_digest   11*32
        round         0201000000000000
        device_id     01*16
        entry_digest  61*32
        signer        62*32
        signature     63*64";
    assert_document(&receipt, b"1SRC\x01", 189, layout);
}

#[test]
fn member_list_and_inclusion_proof() {
    let (first, second) = (describe_entry(), describe_entry().replace("01*16", "09*16"));
    let list = crate::scenario::build_list([build_entry(1), build_entry(9)]);
    assert_document(
        &list,
        b"1SML\x02",
        9 + 2 * 240,
        &format!("count 02000000 {first} {second}"),
    );
    assert_document(&MemberList::default(), b"1SML\x02", 9, "count 00000000");

    let path = vec![Digest([0x71; 32]), Digest([0x72; 32])];
    let proof = InclusionProof {
        index: 258,
        entry: build_entry(1),
        path,
    };
    let layout = format!("index 02010000 {first}\n path 02000000 71*32 72*32");
    assert_document(&proof, b"1SIP\x02", 253 + 2 * 32, &layout);
}

#[test]
fn release_and_outcome() {
    let published = Verdict::Published {
        binding: SumBinding::V3 {
            row_sums_digest: Digest([0x23; 32]),
            rows_digest: Digest([0x24; 32]),
        },
        sum_digest: Digest([0x25; 32]),
    };
    let abort = |reason, released| Verdict::Aborted { reason, released };
    let members = build_outcome(published).members;
    for (verdict, size, verdict_layout) in [
        (published, 570, "00 23*32 24*32 25*32"),
        (abort(AbortReason::TooFewMembers, None), 476, "01 00 00"),
        (
            abort(AbortReason::CommitmentMismatch, Some(members)),
            512,
            "01 01 01 e8030000 21*32",
        ),
        (abort(AbortReason::StorageLost, None), 476, "01 02 00"),
    ] {
        let layout = format!(
            "{DESCRIPTOR}
            previous_digest  20*32 {MEMBER_SET}
            list_digest      22*32
            model_digest     27*32
            verdict          {verdict_layout} {VOTES}"
        );
        assert_versioned_document(
            &attach_votes(build_outcome(verdict)),
            b"1SOC",
            size,
            &layout,
        );
    }

    let release = build_outcome(published).to_release().unwrap();
    let layout = format!(
        "{DESCRIPTOR} {MEMBER_SET}
        model_digest     27*32
        row_sums_digest  23*32"
    );
    assert_layout(&release, 205, &layout);
}

#[test]
fn sum_of_earlier_versions() {
    let layout = "
        magic    3153534d
        version  01
        count    03000000
        width    0a
        values   01f8cf12";
    assert_eq!(encode_sum(&[1, -2, 300]), parse_layout(layout));
}
