//! Checks that ports are free, and reserves blocks of them for temporary deployments.

use std::net::{Ipv4Addr, TcpListener};
use std::ops::Range;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};

use crate::{ClusterError, Node};

/// Above the default base port, and below the ports that Linux gives to outgoing connections and
/// to port 0, so that nothing takes the port of a node while it is down. Those start at 32,768 by
/// default, and at 16,384 on some hosts.
const RESERVABLE_PORTS: Range<u16> = 8_192..16_384;

/// A block of consecutive loopback ports that no other reservation, in any process, overlaps.
pub struct PortReservation {
    base_port: u16,
    /// An abstract socket name has the scope of a port, the network namespace, and the kernel
    /// releases it however the process ends.
    _lock: UnixDatagram,
}

impl PortReservation {
    /// The number of ports in a block.
    pub const PORT_COUNT: u16 = 64;

    /// Reserves a block whose ports are all free.
    pub fn acquire() -> Result<Self, ClusterError> {
        let base_ports = RESERVABLE_PORTS.step_by(Self::PORT_COUNT.into());
        // Starting at a block that depends on the pid makes it unlikely that a client of a
        // deployment that has just stopped reaches the next one.
        let (block_count, offset) = (base_ports.len(), std::process::id() as usize);
        let mut candidates = base_ports
            .cycle()
            .skip(offset % block_count)
            .take(block_count);
        candidates
            .find_map(Self::try_acquire)
            .ok_or(ClusterError::NoFreePorts)
    }

    /// Returns the block's first port.
    pub fn get_base_port(&self) -> u16 {
        self.base_port
    }

    fn try_acquire(base_port: u16) -> Option<Self> {
        let name = SocketAddr::from_abstract_name(format!("onesum-ports-{base_port}")).ok()?;
        let _lock = UnixDatagram::bind_addr(&name).ok()?;
        (base_port..base_port + Self::PORT_COUNT)
            .all(|port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok())
            .then_some(Self { base_port, _lock })
    }
}

pub(crate) fn check_ports(node: &Node) -> Result<(), ClusterError> {
    for &address in &node.listen {
        TcpListener::bind(address).map_err(|cause| ClusterError::PortUnavailable {
            node: node.name.clone(),
            address,
            cause,
        })?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reservations_do_not_overlap() {
        let [first, second] = [(); 2].map(|()| PortReservation::acquire().unwrap());
        assert!(first.base_port.abs_diff(second.base_port) >= PortReservation::PORT_COUNT);
    }
}
