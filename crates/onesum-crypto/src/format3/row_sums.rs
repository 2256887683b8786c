//! The sum of the members' commitments to each row, which a result must open.

use super::errors::Rejection;
use super::group::{Addend, IDENTITY, Point, decode_addends, decode_points, encode_points};
use super::header::{Header, compute_commitments_digest};
use super::layout::Layout;
use crate::keystream::derive_digest;

/// One point for each row.
#[derive(Clone)]
pub struct RowSums(Vec<Point>);

impl RowSums {
    /// Returns the empty sums.
    pub fn new(layout: &Layout) -> Self {
        Self(vec![IDENTITY; layout.row_count()])
    }

    /// Decodes the output of [`Self::to_bytes`].
    pub fn from_bytes(layout: &Layout, bytes: &[u8]) -> Result<Self, Rejection> {
        let points =
            (bytes.len() == 32 * layout.row_count()).then(|| decode_points(bytes.as_chunks().0));
        points.flatten().map(Self).ok_or(Rejection::Encoding)
    }

    /// Encodes each sum, in 32 bytes.
    pub fn to_bytes(&self) -> Vec<u8> {
        encode_points(&self.0).into_flattened()
    }

    /// Returns the digest that batch certificates and outcomes contain.
    pub fn compute_digest(&self) -> [u8; 32] {
        compute_row_sums_digest(&self.to_bytes())
    }

    /// Adds the [`super::Proof::row_commitments`] of `header`, without verifying their proof.
    pub fn add_member(&mut self, header: &Header, commitments: &[u8]) -> Result<(), Rejection> {
        if commitments.len() != 32 * self.0.len()
            || compute_commitments_digest(commitments) != header.commitments_digest
        {
            return Err(Rejection::Damaged);
        }
        self.add_addends(&decode_addends(commitments.as_chunks().0).ok_or(Rejection::Encoding)?);
        Ok(())
    }

    /// Adds the sums of other members.
    ///
    /// # Panics
    ///
    /// If `other` has another number of rows.
    pub fn add_sums(&mut self, other: &Self) {
        assert_eq!(self.0.len(), other.0.len(), "other has another row_count");
        for (sum, addend) in self.0.iter_mut().zip(&other.0) {
            *sum = sum.add_point(*addend);
        }
    }

    pub(super) fn add_addends(&mut self, addends: &[Addend]) {
        for (sum, [plus, minus, cross, _]) in self.0.iter_mut().zip(addends) {
            *sum = sum.add_affine(*plus, *minus, *cross);
        }
    }
}

pub(super) fn compute_row_sums_digest(bytes: &[u8]) -> [u8; 32] {
    derive_digest("onesum v3 row sums", &[bytes])
}
