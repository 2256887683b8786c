//! Merkle trees of the RFC 9162 shape over entry digests.
//!
//! A tree of `n` leaves is one perfect subtree for each set bit of `n`, joined from the right.
//! Leaves and inner nodes are hashed in different contexts. The empty tree's root is zero.

use crate::{Digest, MemberSet};

const NODE_CONTEXT: &str = "onesum v1 merkle node";

/// The roots of a tree's perfect subtrees: logarithmic state, enough to append and to get the root.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct MerkleFrontier {
    leaf_count: usize,
    /// From the largest subtree to the smallest.
    peaks: Vec<Digest>,
}

impl MerkleFrontier {
    /// Appends a leaf.
    pub fn push(&mut self, leaf: Digest) {
        let kept_count = self.peaks.len() - self.leaf_count.trailing_ones() as usize;
        let peak = self
            .peaks
            .drain(kept_count..)
            .rfold(leaf, |right, left| hash_node(left, right));
        self.peaks.push(peak);
        self.leaf_count += 1;
    }

    /// Names the leaves so far.
    pub fn to_set(&self) -> MemberSet {
        MemberSet {
            count: self.leaf_count as u32,
            root: self.compute_root(),
        }
    }

    /// Computes the root.
    pub fn compute_root(&self) -> Digest {
        join_peaks(self.peaks.iter().rev().copied())
    }
}

/// A whole tree, which gives the root of any prefix and the path of any leaf in logarithmic time.
#[derive(Clone, Debug, Default)]
pub struct MerkleTree {
    /// `levels[height][index]` is the root of the perfect subtree over leaves from `index << height`.
    levels: Vec<Vec<Digest>>,
}

impl MerkleTree {
    /// Appends a leaf.
    pub fn push(&mut self, leaf: Digest) {
        let mut node = leaf;
        for level in &mut self.levels {
            level.push(node);
            match level.last_chunk() {
                Some(&[left, right]) if level.len().is_multiple_of(2) => {
                    node = hash_node(left, right)
                }
                _ => return,
            }
        }
        self.levels.push(vec![node]);
    }

    /// The leaves, in order.
    pub fn leaves(&self) -> &[Digest] {
        self.levels.first().map_or(&[], Vec::as_slice)
    }

    /// Computes the root of the first `leaf_count` leaves, if the tree has that many.
    pub fn compute_prefix_root(&self, leaf_count: usize) -> Option<Digest> {
        (leaf_count <= self.leaves().len())
            .then(|| self.join_low_peaks(leaf_count, self.levels.len()))
    }

    /// Builds the sibling digests from an existing leaf up to the root.
    pub(crate) fn build_path(&self, leaf_index: usize) -> Vec<Digest> {
        let leaf_count = self.leaves().len();
        let resolve = |(height, index): (usize, usize)| match self.levels[height].get(index) {
            Some(&node) => node,
            None => self.join_low_peaks(leaf_count, height),
        };
        list_siblings(leaf_index, leaf_count).map(resolve).collect()
    }

    /// Joins those peaks of the first `leaf_count` leaves that are lower than `height_limit`.
    fn join_low_peaks(&self, leaf_count: usize, height_limit: usize) -> Digest {
        let heights = (0..height_limit).filter(|height| leaf_count >> height & 1 == 1);
        join_peaks(heights.map(|height| self.levels[height][(leaf_count >> height) - 1]))
    }
}

/// Computes the root that `path` implies, or `None` if the index or the path's length is wrong.
pub(crate) fn compute_path_root(
    leaf: Digest,
    leaf_index: usize,
    leaf_count: usize,
    path: &[Digest],
) -> Option<Digest> {
    if leaf_index >= leaf_count || list_siblings(leaf_index, leaf_count).count() != path.len() {
        return None;
    }
    let steps = list_siblings(leaf_index, leaf_count).zip(path);
    Some(steps.fold(leaf, |node, ((_, sibling_index), &sibling)| {
        if sibling_index.is_multiple_of(2) {
            hash_node(sibling, node)
        } else {
            hash_node(node, sibling)
        }
    }))
}

/// Lists the (height, index) of each non-empty sibling on the way from a leaf to the root.
fn list_siblings(leaf_index: usize, leaf_count: usize) -> impl Iterator<Item = (usize, usize)> {
    (0..usize::BITS as usize)
        .map(move |height| (height, (leaf_index >> height) ^ 1))
        .filter(move |&(height, index)| index << height < leaf_count)
}

/// Joins peaks that are given from the smallest subtree to the largest.
fn join_peaks(peaks: impl Iterator<Item = Digest>) -> Digest {
    peaks
        .reduce(|right, left| hash_node(left, right))
        .unwrap_or_default()
}

fn hash_node(left: Digest, right: Digest) -> Digest {
    Digest::hash_in_context(NODE_CONTEXT, &(left, right))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn compute_reference_root(leaves: &[Digest]) -> Digest {
        match leaves {
            [] => Digest::default(),
            [leaf] => *leaf,
            _ => {
                let (left, right) = leaves.split_at(leaves.len().next_power_of_two() / 2);
                hash_node(compute_reference_root(left), compute_reference_root(right))
            }
        }
    }

    #[test]
    fn roots_and_paths_match_the_recursive_definition() {
        let leaves: Vec<_> = (0..70).map(|index| Digest::hash_bytes(&[index])).collect();
        let (mut tree, mut frontier) = (MerkleTree::default(), MerkleFrontier::default());
        for leaf_count in 1..=leaves.len() {
            tree.push(leaves[leaf_count - 1]);
            frontier.push(leaves[leaf_count - 1]);
            let root = compute_reference_root(&leaves[..leaf_count]);
            assert_eq!(frontier.compute_root(), root);
            for (index, &leaf) in leaves[..leaf_count].iter().enumerate() {
                assert_eq!(
                    tree.compute_prefix_root(index),
                    Some(compute_reference_root(&leaves[..index]))
                );
                let path = tree.build_path(index);
                assert_eq!(
                    compute_path_root(leaf, index, leaf_count, &path),
                    Some(root)
                );
                assert_ne!(
                    compute_path_root(leaf, index + 1, leaf_count, &path),
                    Some(root)
                );
            }
            assert_eq!(tree.compute_prefix_root(leaf_count), Some(root));
            assert_eq!(tree.compute_prefix_root(leaf_count + 1), None);
        }
    }
}
