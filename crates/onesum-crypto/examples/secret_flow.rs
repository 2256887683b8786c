//! Checks the compiled code of each role for uses of a secret that could leak it.
//!
//! It marks the seeds, the update and the private weights as undefined for Valgrind's Memcheck, which then
//! reports each branch, memory address and freed heap block that depends on them. It needs Linux on
//! x86_64, and Valgrind hides AVX-512. `make test-constant-time` runs it.

use std::alloc::{self, GlobalAlloc, System};
use std::hint::black_box;

use onesum_crypto::*;

fn main() {
    assert!(
        send_request(Request::IsRunning, &[0_u8; 0]) > 0,
        "run this program under valgrind, on x86_64"
    );
    testing::DECLASSIFIER.get_or_init(|| mark_public);
    testing::CLASSIFIER.get_or_init(|| mark_secret);
    for backend in Backend::list_supported() {
        // Only the second layout has syndromes.
        for dimension in [1_000, 4_000] {
            backend.run_scoped(|| check_roles(dimension));
        }
    }
    println!("The next report is deliberate: it shows that a leak is detected.");
    let free_secret = || {
        let mut secret = vec![1_u8; 32];
        mark_secret(&mut secret);
        drop(black_box(secret));
    };
    assert_eq!(count_reports(free_secret), 1);
}

/// The row commitments may use the update as addresses, and only in `sum_buckets`.
/// `secret_flow.supp` suppresses exactly those reports.
fn check_roles(dimension: usize) {
    let value_range = ValueRange::Integers {
        value_bits: 32,
        norm_bound: None,
    };
    let task = TaskShape {
        dimension,
        max_clients: 40_000,
        value_range,
    };
    let layout = Layout::new(&task, &LayoutOptions::default()).expect("the task is valid");
    assert_eq!(layout.body_size().is_multiple_of(960), dimension == 1_000);
    let round = RoundParameters::new(&layout, 4, &[0; 32], &[0; 32]).expect("seed_count is valid");
    let keys = [0, 1, 2, 3].map(|index| RoundSecretKey::derive(&[index; 32]));
    let round_keys = keys.each_ref().map(|key| Some(key.to_public_key()));
    let table = CommitmentTable::new(&layout);
    let (mut values, mut randomness) = (vec![1 << 30; task.dimension], [1; 32]);
    mark_secret(&mut values);
    mark_secret(&mut randomness);

    let report_count = count_reports(|| {
        // As in an encoded update, the weight and an integer tensor are exempt from scaling.
        black_box(&clip_update(
            &mut values,
            &[0..1, 500..502],
            1 << 35,
            &randomness,
        ));
        layout.clip_runs(&mut values, &randomness);
        let update =
            CommittedUpdate::new(&table, &values, &[], &randomness).expect("the update is valid");
        let attempt = UploadAttempt::new(&round, &round_keys, b"", &update, &randomness, 0)
            .expect("the keys are valid");
        let mut body = vec![0; layout.body_size()];
        let proof = attempt
            .prepare_upload(&mut body)
            .expect("this attempt needs no restart");

        let mut validator = BodyValidator::new(&proof).expect("randomness is available");
        validator.update(&body);
        validator.finalize().expect("the body is valid");

        let seeds =
            CheckedSeeds::open_envelope(&proof.to_header(), 0, &keys[0], &attempt.envelopes()[0])
                .expect("the envelope is valid");
        let checker = SeedChecker::new(&round).expect("randomness is available");
        checker
            .check_seeds(&ExpandedProof::new(proof), &seeds)
            .expect("the seeds are valid");
        black_box(seeds.forward_seeds(1, &keys[1].to_public_key()))
            .expect("the recipient is valid");
        let mut sum = ReplicaSum::new(&round, 0).expect("the index is valid");
        sum.add_seeds(&seeds).expect("the seeds are this replica's");
        black_box(sum.to_bytes());
    });
    mark_public(&mut values);
    println!("{}: {report_count} reports", Backend::get_current().name());
    assert_eq!(report_count, 0);
}

fn mark_public<T>(values: &mut [T]) {
    send_request(Request::MarkDefined, black_box(values));
}

/// The mutable borrow prevents the compiler from assuming the values afterwards.
fn mark_secret<T>(values: &mut [T]) {
    send_request(Request::MarkUndefined, black_box(values));
}

fn count_reports(operation: impl FnOnce()) -> usize {
    let earlier_count = send_request(Request::CountErrors, &[0_u8; 0]);
    operation();
    send_request(Request::CountErrors, &[0_u8; 0]) - earlier_count
}

/// Client request codes, from `valgrind.h` and `memcheck.h`.
enum Request {
    IsRunning = 0x1001,
    CountErrors = 0x1201,
    MarkUndefined = 0x4d43_0001,
    MarkDefined = 0x4d43_0002,
    CheckDefined = 0x4d43_0005,
}

/// Sends `request` about `memory` to Valgrind and returns its reply, or 0 outside Valgrind.
#[cfg(target_arch = "x86_64")]
#[allow(unsafe_code, reason = "a client request is an instruction sequence")]
fn send_request<T>(request: Request, memory: *const [T]) -> usize {
    let (address, size) = (memory.expose_provenance(), memory.len() * size_of::<T>());
    let arguments = [request as usize, address, size, 0, 0, 0];
    let mut reply = 0;
    // SAFETY: the rotations add up to 128 bits, so a processor changes only the flags. Valgrind
    // reads the six `arguments` and writes `rdx`; it changes no memory of the program.
    unsafe {
        std::arch::asm!(
            "rol rdi, 3", "rol rdi, 13", "rol rdi, 61", "rol rdi, 51", "xchg rbx, rbx",
            in("rax") arguments.as_ptr(),
            inout("rdx") reply,
        );
    }
    reply
}

#[cfg(not(target_arch = "x86_64"))]
fn send_request<T>(_request: Request, _memory: *const [T]) -> usize {
    0
}

/// Zeroes each new block, so that only a secret can make a freed one undefined.
struct CheckingAllocator;

#[global_allocator]
static ALLOCATOR: CheckingAllocator = CheckingAllocator;

#[allow(unsafe_code, reason = "only an allocator sees each freed block")]
// SAFETY: `System` makes and frees every allocation.
unsafe impl GlobalAlloc for CheckingAllocator {
    unsafe fn alloc(&self, layout: alloc::Layout) -> *mut u8 {
        // SAFETY: `alloc_zeroed` has the same contract as this method.
        unsafe { System.alloc_zeroed(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: alloc::Layout) {
        let memory = std::ptr::slice_from_raw_parts(block, layout.size());
        send_request(Request::CheckDefined, memory);
        // SAFETY: `System` allocated `block` with `layout`.
        unsafe { System.dealloc(block, layout) }
    }
}
