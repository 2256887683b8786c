//! Whole uploads and rounds. Each invalid upload breaks one rule, and only that rule's check refuses it.

mod batches;
mod clipping;
mod faults;
mod harness;
mod joint_bounds;
mod layouts;
mod links;
mod proofs;
mod results;
mod rotations;
mod rounds;
mod seed_batches;
mod seeds;
mod sums;
mod vectors;
