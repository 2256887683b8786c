//! Which roots accept the certificates of which, after any number of rotations.

use std::fs;
use std::time::Duration;

use onesum_transport::ClientTls;
use onesum_transport::pki::{Authority, CertificateUsage, generate_key_pem};

const ROOT_COUNT: usize = 12;

/// Returns the roots, oldest first. Each got the earlier ones in an order that changes.
fn rotate_roots() -> Vec<Authority> {
    let mut roots = Vec::<Authority>::new();
    for index in 0..ROOT_COUNT {
        let copy_root = |root: &Authority| Authority::from_pem(&root.to_pem()).unwrap();
        let mut earlier = Vec::from_iter(roots.iter().map(copy_root));
        earlier.rotate_left(index / 2);
        let mut root = Authority::generate().unwrap();
        root.set_earlier_roots(&earlier).unwrap();
        assert!(!root.has_sibling_certificates());
        roots.push(root);
    }
    roots
}

/// Returns the chain of a joined node, which is the longest.
fn issue_joined_chain(root: &Authority) -> String {
    let key = generate_key_pem().unwrap();
    let chain = (root.delegate_key(&key, "token", &["10.0.0.0/8".into()])).unwrap();
    let issuer = Authority::from_delegation("token", &chain, &key).unwrap();
    let (usage, lifetime) = (CertificateUsage::Client, Duration::from_hours(1));
    let issued = issuer.issue_expiring("node", "10.0.0.1", usage, lifetime);
    issued.unwrap().certificate_pem
}

#[test]
fn a_root_accepts_every_later_root_and_no_earlier_one() {
    let (directory, roots) = (tempfile::tempdir().unwrap(), rotate_roots());
    let [authority_path, pair_path] = ["root.pem", "pair"].map(|name| directory.path().join(name));
    let own = roots[0].issue(&[], CertificateUsage::Client).unwrap();
    fs::write(&pair_path, own.certificate_pem + &own.private_key_pem).unwrap();
    let tls = ClientTls::new(authority_path.clone(), pair_path.clone(), pair_path);
    let chains = Vec::from_iter(roots.iter().map(issue_joined_chain));
    for (root_index, root) in roots.iter().enumerate() {
        fs::write(&authority_path, root.certificate_pem()).unwrap();
        for (issuer_index, chain) in chains.iter().enumerate() {
            assert_eq!(
                tls.accepts_client_chain(chain).unwrap(),
                issuer_index >= root_index,
                "root {root_index}, issuer {issuer_index}"
            );
        }
    }
}
