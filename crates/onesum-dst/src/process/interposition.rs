//! Replaces the C library's random generator and clock, in this executable only.
//!
//! The standard library's hash keys, Tokio's `select!` order, `rand::rng()` and every secret come
//! from `getrandom`, and libraries such as moka schedule work by `clock_gettime`. Defining the two
//! symbols here makes all of them deterministic, while no product code gains a way to be seeded.

#![allow(unsafe_code, reason = "only a C symbol can replace the C library's")]

use parking_lot::Mutex;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{Rng, SeedableRng};

static GENERATOR: Mutex<Option<Xoshiro256PlusPlus>> = Mutex::new(None);

/// Makes `generator` the source of all later randomness of this process.
pub fn set_generator(generator: Xoshiro256PlusPlus) {
    *GENERATOR.lock() = Some(generator);
    rand::rng().reseed().expect("getrandom does not fail");
}

/// # Safety
/// `buffer` must be valid for writes of `length` bytes.
#[unsafe(no_mangle)]
unsafe extern "C" fn getrandom(buffer: *mut u8, length: usize, _flags: libc::c_uint) -> isize {
    let mut generator = GENERATOR.lock();
    let generator = generator.get_or_insert_with(|| SeedableRng::seed_from_u64(0));
    for index in 0..length {
        // SAFETY: `index` is less than `length`.
        unsafe { buffer.add(index).write(generator.next_u32() as u8) };
    }
    length as isize
}

/// Every clock is constant. Only Tokio's virtual clock, an offset from this one, advances.
///
/// # Safety
/// `time` must be valid for a write.
#[unsafe(no_mangle)]
unsafe extern "C" fn clock_gettime(
    _clock: libc::clockid_t,
    time: *mut libc::timespec,
) -> libc::c_int {
    const NOW: libc::timespec = libc::timespec {
        tv_sec: 1_000_000,
        tv_nsec: 0,
    };
    // SAFETY: the caller guarantees that `time` is valid.
    unsafe { time.write(NOW) };
    0
}
