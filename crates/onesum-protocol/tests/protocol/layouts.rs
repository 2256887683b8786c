//! Each message's bytes, field by field. A field of `0xNN` bytes is written `NN*length`.

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_protocol::*;

const ENROLMENT: &str = "
    device_id   01*16
    device_key  02*32";

const DESCRIPTOR: &str = "
    task_digest       11*32
    round             0807060504030201
    round_public_key  12*32
    selection_seed    13*32";

const MEMBER_SET: &str = "
    count  e8030000
    root   21*32";

const VOTES: &str = "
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
        encapsulation: Encapsulation([4; 32]),
        commitment: [5; 32],
        body_digest: Digest([6; 32]),
        signature: Signature([7; 64]),
    }
}

fn describe_entry() -> String {
    format!(
        "{ENROLMENT}
        authority_signature  03*64
        encapsulation        04*32
        commitment           05*32
        body_digest          06*32
        signature            07*64"
    )
}

fn build_outcome(verdict: Verdict) -> Outcome {
    Outcome {
        version: Version::V2,
        model_digest: ModelDigest([0x27; 32]),
        descriptor: Descriptor {
            task_digest: Digest([0x11; 32]),
            round: RoundNumber(0x0102_0304_0506_0708),
            round_public_key: [0x12; 32],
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
    let votes = [0, 1, 3].map(|replica_index| Vote {
        replica_index,
        signature: Signature([0x30 + replica_index; 64]),
    });
    Certificate { statement, votes }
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
fn assert_document<T: Document>(document: &T, magic: &[u8; 4], size: usize, layout: &str) {
    assert_layout(document, size - 5, layout);
    assert_eq!(
        document.to_bytes(),
        [magic, &[1][..], &parse_layout(layout)].concat()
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
    let layout = format!("version 02 {layout}");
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
        voting_keys: [0x42, 0x43, 0x44, 0x45].map(|byte| PublicKey([byte; 32])),
        min_member_count: 1000,
        norm_bound: Some(258),
        first_round: RoundNumber(3),
    };
    let describe = |schema_digest| {
        format!(
            "
        dimension      80841e00
        value_bits     20000000
        max_clients    ffff0000
        selection_ppm  40420f00
        schema_digest  {schema_digest}
        enrolment_key  41*32
        voting_keys    42*32 43*32 44*32 45*32
        min_member_count  e8030000
        norm_bound     01 0201000000000000
        first_round    0300000000000000"
        )
    };
    assert_layout(&parameters, 198, &describe("00"));
    parameters.schema_digest = Some(Digest([0x40; 32]));
    assert_layout(&parameters, 230, &describe("01 40*32"));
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
        b"1SCR",
        117,
        &format!("{ENROLMENT}\n signature 03*64"),
    );
    assert_document(&entry, b"1SEN", 5 + Entry::SIZE, &describe_entry());
}

#[test]
fn announcement() {
    let statement = EnclaveIdentity {
        task_digest: Digest([0x11; 32]),
        replica_index: 3,
        measurement: Digest([0x51; 32]),
        memory_cap_bytes: 64_000_000,
        voting_key: PublicKey([0x52; 32]),
        transfer_key: [0x53; 32],
    };
    let identity = Signed {
        statement,
        signer: PublicKey([0x54; 32]),
        signature: Signature([0x55; 64]),
    };
    let identity_layout = "
        task_digest       11*32
        replica_index     03
        measurement       51*32
        memory_cap_bytes  0090d00300000000
        voting_key        52*32
        transfer_key      53*32
        signer            54*32
        signature         55*64";
    assert_layout(&identity, 233, identity_layout);
    let announcement = Announcement {
        certificate: attach_votes(build_outcome(crate::scenario::STORAGE_LOST).descriptor),
        identities: std::array::repeat(identity),
    };
    let layout = [DESCRIPTOR, VOTES, &identity_layout.repeat(3)].concat();
    assert_document(&announcement, b"1SAN", 1003, &layout);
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
    assert_document(&receipt, b"1SRC", 189, layout);
}

#[test]
fn member_list_and_inclusion_proof() {
    let (first, second) = (describe_entry(), describe_entry().replace("01*16", "09*16"));
    let list = crate::scenario::build_list([build_entry(1), build_entry(9)]);
    assert_document(
        &list,
        b"1SML",
        9 + 2 * 272,
        &format!("count 02000000 {first} {second}"),
    );
    assert_document(&MemberList::default(), b"1SML", 9, "count 00000000");

    let path = vec![Digest([0x71; 32]), Digest([0x72; 32])];
    let proof = InclusionProof {
        index: 258,
        entry: build_entry(1),
        path,
    };
    let layout = format!("index 02010000 {first}\n path 02000000 71*32 72*32");
    assert_document(&proof, b"1SIP", 285 + 2 * 32, &layout);
}

#[test]
fn release_and_outcome() {
    let published = Verdict::Published {
        commitment_sum: [0x23; 32],
        binding: SumBinding::V2 {
            key_digest: Digest([0x24; 32]),
            masked_sum_digest: Digest([0x26; 32]),
        },
        sum_digest: Digest([0x25; 32]),
    };
    let abort = |reason, released| Verdict::Aborted { reason, released };
    let members = build_outcome(published).members;
    for (verdict, size, verdict_layout) in [
        (published, 565, "00 23*32 24*32 26*32 25*32"),
        (abort(AbortReason::TooFewMembers, None), 439, "01 00 00"),
        (
            abort(AbortReason::CommitmentMismatch, Some(members)),
            475,
            "01 01 01 e8030000 21*32",
        ),
        (abort(AbortReason::StorageLost, None), 439, "01 02 00"),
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
        commitment_sum   23*32
        key_digest       24*32
        masked_sum_digest  26*32
        model_digest     27*32 {VOTES}"
    );
    assert_versioned_document(&attach_votes(release), b"1SRL", 468, &layout);
}

#[test]
fn sum() {
    let layout = "
        magic    3153534d
        version  01
        count    03000000
        width    0a
        values   01f8cf12";
    assert_eq!(encode_sum(&[1, -2, 300]), parse_layout(layout));
}
