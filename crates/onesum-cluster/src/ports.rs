//! Checks that ports are free, and reserves blocks of them for temporary deployments.

use std::io;
use std::net::Ipv4Addr;
use std::ops::Range;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};

use tokio::net::TcpSocket;

use crate::{ClusterError, Node};

/// Above the default base port, and below the ports that Linux gives to outgoing connections and
/// to port 0, so that nothing takes the port of a node while it is down. Those start at 32,768 by
/// default, and at 16,384 on some hosts.
const RESERVABLE_PORTS: Range<u16> = 8_192..16_384;

/// Consecutive loopback ports, in whole blocks, that no other reservation, in any process, overlaps.
pub struct PortReservation {
    base_port: u16,
    /// One for each block. An abstract socket name has the scope of a port, the network namespace,
    /// and the kernel releases it however the process ends.
    _locks: Vec<UnixDatagram>,
}

impl PortReservation {
    /// The number of ports in a block.
    pub const PORT_COUNT: u16 = 64;

    /// Reserves a block whose ports are all free.
    pub fn acquire() -> Result<Self, ClusterError> {
        Self::acquire_ports(1)
    }

    /// Reserves the block that begins at `base_port`, unless it is reserved or one of its ports is in use.
    pub fn acquire_at(base_port: u16) -> Option<Self> {
        Self::try_acquire(base_port, 1)
    }

    /// Reserves the fewest consecutive blocks that have `port_count` ports, which are all free.
    pub(crate) fn acquire_ports(port_count: usize) -> Result<Self, ClusterError> {
        let base_ports = RESERVABLE_PORTS.step_by(Self::PORT_COUNT.into());
        // Starting at a block that depends on the pid makes it unlikely that a client of a
        // deployment that has just stopped reaches the next one.
        let (total_count, offset) = (base_ports.len(), std::process::id() as usize);
        let mut candidates = base_ports
            .cycle()
            .skip(offset % total_count)
            .take(total_count);
        let block_count = port_count.div_ceil(Self::PORT_COUNT.into());
        candidates
            .find_map(|base_port| Self::try_acquire(base_port, block_count))
            .ok_or(ClusterError::NoFreePorts)
    }

    /// Returns the first port.
    pub fn get_base_port(&self) -> u16 {
        self.base_port
    }

    fn try_acquire(base_port: u16, block_count: usize) -> Option<Self> {
        let blocks = (base_port..RESERVABLE_PORTS.end).step_by(Self::PORT_COUNT.into());
        let _locks: Vec<_> = blocks
            .take(block_count)
            .map_while(Self::lock_block)
            .collect();
        (_locks.len() == block_count).then_some(Self { base_port, _locks })
    }

    fn lock_block(base_port: u16) -> Option<UnixDatagram> {
        let name = SocketAddr::from_abstract_name(format!("onesum-ports-{base_port}")).ok()?;
        let lock = UnixDatagram::bind_addr(&name).ok()?;
        (base_port..base_port + Self::PORT_COUNT)
            .all(|port| bind_probe((Ipv4Addr::LOCALHOST, port).into()).is_ok())
            .then_some(lock)
    }
}

pub(crate) fn check_ports(node: &Node) -> Result<(), ClusterError> {
    for &address in &node.listen {
        bind_probe(address).map_err(|cause| ClusterError::PortUnavailable {
            node: node.name.clone(),
            address,
            cause,
        })?;
    }
    Ok(())
}

/// Fails if a node could not listen at `address`. The socket does not listen, since the child of a
/// concurrent fork holds it until its `exec`, and would then look like a running node.
fn bind_probe(address: std::net::SocketAddr) -> io::Result<TcpSocket> {
    let socket = match address.is_ipv4() {
        true => TcpSocket::new_v4()?,
        false => TcpSocket::new_v6()?,
    };
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    Ok(socket)
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[test]
    fn a_probe_that_stays_open_neither_answers_nor_excludes_a_node() {
        let reservation = PortReservation::acquire().unwrap();
        let address = (Ipv4Addr::LOCALHOST, reservation.base_port).into();
        let _probe = bind_probe(address).unwrap();
        assert!(TcpStream::connect(address).is_err());
        let _node = TcpListener::bind(address).unwrap();
        assert!(bind_probe(address).is_err());
    }

    #[test]
    fn reservations_do_not_overlap() {
        let [first, second] = [(); 2].map(|()| PortReservation::acquire().unwrap());
        assert!(first.base_port.abs_diff(second.base_port) >= PortReservation::PORT_COUNT);
    }

    #[test]
    fn a_large_reservation_excludes_others_from_each_of_its_blocks() {
        let reservation = PortReservation::acquire_ports(129).unwrap();
        for block_index in 0..3 {
            let base_port = reservation.base_port + block_index * PortReservation::PORT_COUNT;
            assert!(PortReservation::try_acquire(base_port, 1).is_none());
        }
    }
}
