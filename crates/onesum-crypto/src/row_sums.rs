//! The sum of the members' commitments to each row, which a result must open.

use std::fmt;

use crate::errors::Rejection;
use crate::group::{
    AddendTable, Addends, IDENTITY, Kernel, Point, add_tables, decode_points, encode_points,
};
use crate::header::Header;
use crate::keystream::derive_digest;
use crate::layout::Layout;

/// One point for each row.
#[derive(Clone)]
pub struct RowSums(Vec<Point>);

impl RowSums {
    /// Returns the empty sums.
    pub fn new(layout: &Layout) -> Self {
        Self(vec![IDENTITY; layout.row_count()])
    }

    /// The size of the encoding in bytes.
    pub fn get_encoded_size(layout: &Layout) -> usize {
        32 * layout.row_count()
    }

    /// Decodes the output of [`Self::to_bytes`].
    pub fn from_bytes(layout: &Layout, bytes: &[u8]) -> Result<Self, Rejection> {
        let points = (bytes.len() == Self::get_encoded_size(layout))
            .then(|| decode_points(bytes.as_chunks().0));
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

    /// Adds the [`crate::Proof::row_commitments`] of `header`, without verifying their proof.
    pub fn add_member(&mut self, header: &Header, commitments: &[u8]) -> Result<(), Rejection> {
        if commitments.len() != 32 * self.0.len() || !header.matches_commitments(commitments) {
            return Err(Rejection::Damaged);
        }
        let table = AddendTable::decode(Kernel::get_current(), commitments.as_chunks().0);
        self.add_tables(&[table.ok_or(Rejection::Encoding)?.get_all()]);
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

    /// Each of `tables` starts with the row commitments of one member.
    pub(crate) fn add_tables(&mut self, tables: &[Addends]) {
        add_tables(&mut self.0, tables);
    }
}

impl PartialEq for RowSums {
    fn eq(&self, other: &Self) -> bool {
        self.to_bytes() == other.to_bytes()
    }
}

impl Eq for RowSums {}

impl fmt::Debug for RowSums {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "RowSums({})",
            blake3::Hash::from(self.compute_digest())
        )
    }
}

/// Returns [`RowSums::compute_digest`] from their encoding, without decoding a point.
pub fn compute_row_sums_digest(bytes: &[u8]) -> [u8; 32] {
    derive_digest("onesum v3 row sums", &[bytes])
}
