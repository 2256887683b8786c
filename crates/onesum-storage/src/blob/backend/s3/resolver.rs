//! Resolves the endpoint's name as other nodes' names are, so that a slow lookup fails no request.

use object_store::client::{DnsFuture, DnsResolver};
use onesum_transport::resolve_name;
use rand::seq::SliceRandom;

/// Spreads connections over the endpoint's addresses, as `object_store` does by default.
#[derive(Debug)]
pub(super) struct ShufflingResolver;

impl DnsResolver for ShufflingResolver {
    fn resolve(&self, host: &str) -> DnsFuture {
        let lookup = resolve_name(host.to_owned());
        Box::pin(async {
            let mut addresses: Vec<_> = lookup.await?.map(|address| address.ip()).collect();
            addresses.shuffle(&mut rand::rng());
            Ok(addresses)
        })
    }
}
