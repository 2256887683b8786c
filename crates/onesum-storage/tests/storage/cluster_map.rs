//! The rules and names of the cluster map, and the stores that follow it.

use onesum_storage::testing::{MemoryVolumes, build_map};
use onesum_storage::{
    Backend, BlobError, BlobStore, ClusterId, ClusterMap, LabelCondition, LabelMismatch, LedgerId,
    MapError, StoreAddress, StoreId, StoreOptions, StoreRecord, StoreSet, StoreState, Volume,
    VolumeLabel, VolumeOpener, Zone,
};

use crate::support::backend::{LABEL, open_archive};
use crate::support::memory::{CONTENT, Fixture};
use crate::support::{compute_name, list_errors};

fn get_store(map: &mut ClusterMap, index: u16) -> &mut StoreRecord {
    map.stores.get_mut(&StoreId(index)).unwrap()
}

#[test]
fn each_spelling_of_an_address_has_one_value() {
    for (text, expected) in [
        ("./blobs//0/", "blobs/0"),
        ("/mnt/a@http/", "/mnt/a@http"),
        ("HTTPS://Store-0.example:443/", "https://store-0.example"),
        ("s3://b@https://s3.example/", "s3://b@https://s3.example"),
        (
            "s3://b//x@y/z/@http://[::1]:9/v1/",
            "s3://b/x@y/z@http://[::1]:9/v1",
        ),
    ] {
        let address: StoreAddress = text.parse().unwrap();
        assert_eq!(address.to_string(), expected);
        assert_eq!(expected.parse(), Ok(address));
    }
    for text in [
        "",
        "s3://b/x",
        "s3://@http://a",
        "ftp://a",
        "http://user:secret@a",
        "http://a?b",
    ] {
        let message = text.parse::<StoreAddress>().unwrap_err().to_string();
        assert!(message.starts_with("invalid store address"), "{message}");
    }
}

#[test]
fn ids_round_trip_through_one_word() {
    let key_prefix = "onesum/next word:é%".into();
    let cluster_id = 0xab12;
    let etcd_id = LedgerId::Etcd {
        cluster_id,
        key_prefix,
    };
    assert_eq!(
        etcd_id.to_string(),
        "etcd:ab12:onesum/next%20word%3A%C3%A9%25"
    );
    assert_eq!(etcd_id.to_string().parse(), Ok(etcd_id));
    for text in [
        "sqlite:12.1700000000123456789",
        "sqlite:12",
        "etcd:1:",
        "memory:3",
    ] {
        assert_eq!(text.parse::<LedgerId>().unwrap().to_string(), text);
    }
    assert_eq!(LABEL.to_string().parse(), Ok(LABEL));
    assert_eq!("store-7".parse(), Ok(StoreId(7)));
    for (error, noun) in [
        ("sqlite:12.".parse::<LedgerId>().err(), "ledger id"),
        ("etcd:ab12".parse::<LedgerId>().err(), "ledger id"),
        ("c1/00".parse::<VolumeLabel>().err(), "cluster id"),
        ("store-65536".parse::<StoreId>().err(), "store name"),
        ("eu west".parse::<Zone>().err(), "zone"),
    ] {
        let message = error.unwrap().to_string();
        assert!(
            message.starts_with(&format!("invalid {noun} ")),
            "{message}"
        );
    }
}

#[test]
fn an_invalid_map_is_rejected_by_rule() {
    let valid = build_map(LedgerId::Memory(0), &["a", "b", "c", "a", "b"], 3);
    let shared = MapError::SharedVolume(StoreId(0), StoreId(1));
    let invalid_zone = "".parse::<Zone>().unwrap_err();
    let cases: [(fn(&mut ClusterMap), _); 9] = [
        (|map| map.version = 0, MapError::Zero("the map's version")),
        (
            |map| map.task.retained_rounds = 0,
            MapError::Zero("retained_rounds"),
        ),
        (|map| map.stores.clear(), MapError::ArchiveSize(0)),
        (
            |map| get_store(map, 0).state = StoreState::Draining,
            MapError::ArchiveSize(2),
        ),
        (
            |map| map.next_store_id.0 = 4,
            MapError::IdOutOfRange(StoreId(4)),
        ),
        (|map| get_store(map, 1).zone.0.clear(), invalid_zone.into()),
        (
            |map| get_store(map, 1).volume_id = LABEL.volume_id,
            shared.clone(),
        ),
        (
            |map| {
                get_store(map, 1).address = StoreAddress::Directory {
                    path: "./blobs/0/".into(),
                }
            },
            shared,
        ),
        (
            |map| (3..5).for_each(|index| get_store(map, index).state = StoreState::Draining),
            MapError::RemovalUnfinished(StoreId(3)),
        ),
    ];
    for (edit, expected) in cases {
        let mut map = valid.clone();
        edit(&mut map);
        assert_eq!(ClusterMap::decode(&map.encode()), Err(expected));
    }
    let bytes = valid.encode();
    assert_eq!(ClusterMap::decode(&bytes), Ok(valid));
    for length in 0..bytes.len() {
        assert_eq!(
            ClusterMap::decode(&bytes[..length]),
            Err(MapError::Encoding)
        );
    }
}

#[test]
fn a_removal_keeps_the_archive_spread_over_zones() {
    let mut map = build_map(LedgerId::Memory(0), &["a", "a", "b", "b", "c", "c"], 3);
    assert_eq!(map.list_archive_ids(), [0, 2, 4].map(StoreId));
    let (initial, id) = (map.clone(), StoreId(4));
    assert_eq!(map.finish_removal(id), Err(MapError::NotDraining(id)));
    assert_eq!(
        map.start_removal(StoreId(6)),
        Err(MapError::UnknownStore(StoreId(6)))
    );
    for _ in 0..2 {
        map.start_removal(id).unwrap();
        assert_eq!(map.list_archive_ids(), [0, 2, 4, 5].map(StoreId));
    }
    assert_eq!(
        map.start_removal(StoreId(1)),
        Err(MapError::RemovalUnfinished(id))
    );
    assert!(!map.keeps_stores_of(&initial));
    map.finish_removal(id).unwrap();

    let (earlier, mut store) = (map.clone(), initial.stores[&id].clone());
    store.is_archive = false;
    assert_eq!(map.add_store(store.clone()), Ok(StoreId(6)));
    assert_eq!(
        map.add_store(store),
        Err(MapError::SharedVolume(StoreId(6), StoreId(7)))
    );
    assert_eq!(map.next_store_id, StoreId(7));
    assert!(map.keeps_stores_of(&earlier));
}

#[tokio::test(start_paused = true)]
async fn the_stores_follow_only_later_maps() {
    let (mut map, volumes) = (
        build_map(LedgerId::Memory(0), &["a"], 1),
        MemoryVolumes::new(),
    );
    volumes.format(&map).await;
    let stores = StoreSet::new(volumes.opener(), StoreOptions::default());
    let archive = BlobStore::new(stores.clone());
    assert_eq!(archive.put("results", CONTENT).await, Err(BlobError::NoMap));
    stores.apply_map(&map).unwrap();
    let name = archive.put("results", CONTENT).await.unwrap();

    // The store moves to a copy. A node that has not learned of that fails at the original's address.
    let (earlier, original) = (map.clone(), volumes.get(&get_store(&mut map, 0).address));
    map.version += 1;
    get_store(&mut map, 0).address = "moved".parse().unwrap();
    get_store(&mut map, 0).volume_id.0[0] += 1;
    let copy = volumes.get(&get_store(&mut map, 0).address);
    original.move_to(&copy);
    let label = map.get_label(&map.stores[&StoreId(0)]);
    (copy
        .write_label(label, LabelCondition::Labelled(LABEL))
        .await)
        .unwrap();
    assert_eq!(
        list_errors(archive.get(&name).await),
        [LabelMismatch::Unlabelled.into()]
    );
    for applied in [&map, &earlier] {
        stores.apply_map(applied).unwrap();
        assert_eq!(archive.get(&name).await, Ok(CONTENT));
    }
}

#[tokio::test(start_paused = true)]
async fn a_store_that_cannot_be_opened_stops_no_other() {
    let fixture = Fixture::new(3).await;
    let opener = VolumeOpener::from_fn(move |address| match address.to_string().as_str() {
        "blobs/1" => Err(BlobError::Configuration("no credentials".into())),
        _ => fixture.volumes.opener().open(address),
    });
    let archive = open_archive(&fixture.stores.get_map().unwrap(), &opener);
    archive.put("results", CONTENT).await.unwrap();
    let failures = archive.stores().check_labels().await;
    assert_eq!(
        Vec::from_iter(failures.iter().map(ToString::to_string)),
        ["store-1 at blobs/1: cannot open the blob store: no credentials"]
    );
}

#[tokio::test(start_paused = true)]
async fn a_wrong_label_names_the_store_and_the_command() {
    let fixture = Fixture::new(4).await;
    fixture.backends[0].clear();
    fixture.backends[1].swap_contents(&fixture.backends[2]);
    let own_label = fixture.backends[3].read_label().await.unwrap().unwrap();
    let foreign_label = VolumeLabel {
        cluster_id: ClusterId([0; 16]),
        ..own_label
    };
    let condition = LabelCondition::Labelled(own_label);
    (fixture.backends[3]
        .write_label(foreign_label, condition)
        .await)
        .unwrap();

    let healths = fixture.stores.check_backends(|_| true).await;
    let failures = fixture.stores.check_labels().await;
    for (index, expected) in [
        "has no label",
        "run `onesum set-store store-1 --address ADDRESS`",
        "another one of this cluster",
        "run `onesum set-store store-3 --address blobs/3`",
    ]
    .into_iter()
    .enumerate()
    {
        let message = failures[index].to_string();
        let command = format!("`onesum set-store store-{index} --address blobs/{index} --format`");
        assert!(
            message.starts_with(&format!("store-{index} at blobs/{index}: ")),
            "{message}"
        );
        assert!(
            message.contains(expected) && message.ends_with(&command),
            "{message}"
        );
        assert_eq!(healths[index].error, Some(message));
        assert_eq!(fixture.backends[index].list("").await, Ok(Vec::new()));
    }
}

#[tokio::test(start_paused = true)]
async fn a_map_is_found_by_digest_or_version_on_any_store() {
    let fixture = Fixture::new(5).await;
    let (stores, first) = (&fixture.stores, fixture.get_map());
    let [second, rival] = [60, 90].map(|round_seconds| {
        let mut map = first.clone();
        (map.version, map.task.round_seconds) = (2, round_seconds);
        map
    });
    for map in [&first, &second] {
        assert_eq!(stores.write_map(map).await, Ok(Vec::new()));
    }
    assert_eq!(stores.find_latest_maps().await, Ok(vec![second.clone()]));
    assert_eq!(
        BlobStore::new(stores.clone()).list("").await,
        Ok(Vec::new())
    );
    let digest = rival.compute_digest();
    assert_eq!(
        stores.find_map(digest).await,
        Err(BlobError::MapNotFound(digest))
    );

    // A corrupt body is not a map, and an emptied store does not show that a map is absent.
    let name = compute_name("cluster-map/2", &rival.encode());
    let corrupt = second.encode().into();
    fixture.backends[3].put(&name, corrupt).await.unwrap();
    fixture.backends[..3].iter().for_each(|disk| disk.clear());
    assert_eq!(list_errors(stores.find_map(digest).await).len(), 3);
    fixture.backends[3].clear();
    assert_eq!(stores.write_map(&rival).await.unwrap().len(), 4);
    assert_eq!(stores.find_map(digest).await, Ok(rival.clone()));
    assert_eq!(stores.find_latest_maps().await.unwrap().len(), 2);

    fixture.backends[4].clear();
    let expected = vec![LabelMismatch::Unlabelled.into(); 5];
    assert_eq!(list_errors(stores.write_map(&rival).await), expected);
    assert_eq!(list_errors(stores.find_latest_maps().await), expected);
}
