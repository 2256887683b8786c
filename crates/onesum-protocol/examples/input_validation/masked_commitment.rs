//! A commitment to the masked vector instead of the update.
//!
//! The aggregator holds the masked vector, so it can check this commitment before the receipt, with
//! no enclave. The commitment is linear, so one check covers a whole group commit.

use ethnum::U256;
use onesum_crypto::Commitment;
use onesum_crypto::v1::{Blinding, Layout, WORD_SIZE, commit_update, verify_opening};

const LIMB_SIZE: usize = size_of::<i32>();

/// Commits to `body`. It is public, so the blinding is zero.
pub fn commit_body(layout: &Layout, body: &[u8]) -> Commitment {
    let limbs: Vec<_> = read_limbs(body).collect();
    commit_update(&build_limb_layout(layout), &limbs, &Blinding::default())
        .expect("the body has the layout's upload size")
}

/// A sum of bodies as 32-bit limbs without carries, since carries are not linear.
pub struct LimbSum {
    layout: Layout,
    limbs: Vec<i64>,
    member_count: u32,
    commitment: Commitment,
}

impl LimbSum {
    pub fn new(layout: &Layout) -> Self {
        let layout = build_limb_layout(layout);
        Self {
            layout,
            limbs: vec![0; layout.dimension()],
            member_count: 0,
            commitment: Commitment::default(),
        }
    }

    pub fn add(&mut self, body: &[u8], commitment: Commitment) {
        for (sum, limb) in self.limbs.iter_mut().zip(read_limbs(body)) {
            *sum += i64::from(limb);
        }
        self.member_count += 1;
        self.commitment += commitment;
    }

    /// Whether the bodies open the commitments. It is the aggregator's check and a verifier's.
    pub fn is_consistent(&self) -> bool {
        verify_opening(
            &self.layout,
            self.member_count,
            &self.limbs,
            &Blinding::default(),
            &self.commitment,
        )
        .is_ok()
    }

    /// The vector that the result would publish, with the key sum, instead of the sum.
    pub fn limbs(&self) -> &[i64] {
        &self.limbs
    }

    /// Propagates the carries, which gives the input of `unmask_sum`.
    pub fn to_masked_sum(&self) -> Vec<u8> {
        let offset = i64::from(self.member_count) << 31;
        let join_limbs = |limbs: &[i64]| {
            limbs.iter().rfold(U256::ZERO, |word, &limb| {
                (word << 32_u32).wrapping_add((limb + offset).cast_unsigned().into())
            })
        };
        let words = self.limbs.chunks(WORD_SIZE / LIMB_SIZE).map(join_limbs);
        words
            .map(U256::to_le_bytes)
            .collect::<Vec<_>>()
            .into_flattened()
    }
}

fn build_limb_layout(layout: &Layout) -> Layout {
    Layout::new(layout.upload_size() / LIMB_SIZE, 32, layout.max_clients())
        .expect("the limb count is below the largest dimension")
}

/// Reads each unsigned limb minus 2^31.
fn read_limbs(body: &[u8]) -> impl Iterator<Item = i32> {
    let limbs = body.as_chunks().0.iter();
    limbs.map(|&limb| i32::from_le_bytes(limb) ^ i32::MIN)
}
