//! Keeps the chain within what a device accepts. The replicas and the ledger hold any such chain.

use onesum_protocol::api::MAX_CHAIN_BYTES;
use onesum_protocol::{MAX_POLICY_BYTES, SignedLink};

use crate::error::{AdminError, Result};

/// More than a link with the most tasks and deleted tasks, which may come between its signature and its decision.
const MAX_LINK_BYTES: usize = 50 << 10;

/// More than a policy's signatures, and the chain's header.
const MAX_OVERHEAD_BYTES: usize = 1 << 10;

/// Room for two of the largest links, or for about 15 with 64 tasks.
const RESERVED_BYTES: usize = 2 * MAX_LINK_BYTES;

/// Whether a link may use the end of the chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ChainReserve {
    /// It leaves room for later recoveries.
    Keep,
    /// The deployment cannot run without this link.
    Use,
}

/// Fails unless any link after `links` fits the chain, together with any policy.
pub(crate) fn check_chain_size(links: &[SignedLink], reserve: ChainReserve) -> Result<()> {
    let size = borsh::object_length(links).unwrap_or(usize::MAX);
    let reserved_size = match reserve {
        ChainReserve::Keep => RESERVED_BYTES,
        ChainReserve::Use => 0,
    };
    let max_size =
        MAX_CHAIN_BYTES - MAX_POLICY_BYTES - MAX_OVERHEAD_BYTES - MAX_LINK_BYTES - reserved_size;
    match size <= max_size {
        true => Ok(()),
        false => Err(AdminError::ChainFull { size, max_size }),
    }
}
