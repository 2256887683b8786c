//! The receipt keys of a policy, and the rounds in which a retired one counts.
//!
//! A policy states each retirement twice. The *retirement table* is exact, and lists only the tasks that had not
//! ended. Clients of release 0.5.0 ignore it, and read each key's `last_rounds`, which are shortened to make room.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::codec::encode;
use crate::{
    Digest, MAX_POLICY_BYTES, Policy, PolicyError, PublicKey, ROUNDS_PER_RECOVERY, RoundNumber,
    TaskId, Trust, get_round_range,
};

/// The `last_rounds` of this key hold the retirement table, if it is the first. Nobody has its secret key.
const TABLE_KEY: PublicKey = PublicKey(*b"onesum receipt key retirements 1");

/// The size of an item of `last_rounds`.
const ITEM_BYTES: usize = 40;

/// Each item of the table starts with its index, which keeps the items in order.
const ITEM_INDEX_BYTES: usize = 2;

/// The number of latest retired keys that no other content of a policy displaces.
const MIN_RETIRED_KEY_COUNT: usize = 8;

type LastRounds = BTreeMap<TaskId, RoundNumber>;

/// A key that signs receipts.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReceiptKey {
    /// The key.
    pub key: PublicKey,
    /// Once it is retired, the last round of each task in which its receipts count, unless the retirement table
    /// has the key. An empty list stands for the next one of the policy that is not empty.
    pub last_rounds: Option<LastRounds>,
}

impl From<PublicKey> for ReceiptKey {
    fn from(key: PublicKey) -> Self {
        Self {
            key,
            last_rounds: None,
        }
    }
}

/// Where a task stands when a receipt key is retired.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TaskPosition {
    /// The `created_task_count` of its definition, or 0 for the first task.
    pub creation_index: u64,
    /// Its open round, or its last if it has ended.
    pub round: RoundNumber,
    /// Whether it has no round left.
    pub has_ended: bool,
}

/// One row of the retirement table. The limit on the chain's size keeps every creation index below 2^15.
#[derive(BorshSerialize, BorshDeserialize)]
struct Retirement {
    /// A recovery can reuse a creation index, so the other fields apply only to the rounds of this count.
    recovery_count: u32,
    /// A task with a lower creation index had ended, unless `round_offsets` has it.
    created_task_count: u16,
    /// By creation index, each other task's open round, counted from the start of the range.
    round_offsets: BTreeMap<u16, u32>,
}

impl Retirement {
    /// Converts `last_rounds`, and sets the round of each task that had ended to the last of the range.
    fn extract_from(last_rounds: &mut LastRounds, tasks: &BTreeMap<TaskId, TaskPosition>) -> Self {
        let latest_round = last_rounds.values().max().map_or(0, |round| round.0);
        let recovery_count = (latest_round.saturating_sub(1) / ROUNDS_PER_RECOVERY) as u32;
        let range = get_round_range(recovery_count);
        let (mut created_task_count, mut round_offsets) = (0, BTreeMap::new());
        for (task_id, round) in last_rounds {
            let task = tasks.get(task_id).filter(|_| range.contains(round));
            let index = task.and_then(|task| u16::try_from(task.creation_index).ok());
            created_task_count = created_task_count.max(index.map_or(0, |i| i.saturating_add(1)));
            match task.zip(index) {
                Some((task, index)) if !task.has_ended || *round < task.round => {
                    round_offsets.insert(index, (round.0 - range.start().0) as u32);
                }
                _ => *round = *range.end(),
            }
        }
        Self {
            recovery_count,
            created_task_count,
            round_offsets,
        }
    }

    fn precedes_round(&self, creation_index: u64, round: RoundNumber) -> bool {
        let first_round = *get_round_range(self.recovery_count).start();
        let Some(offset) = round.0.checked_sub(first_round.0) else {
            return false;
        };
        let index = u16::try_from(creation_index).unwrap_or(u16::MAX);
        let last_offset = self.round_offsets.get(&index);
        index >= self.created_task_count
            || offset > last_offset.map_or(ROUNDS_PER_RECOVERY - 1, |&last| last.into())
    }
}

impl Policy {
    /// Appends `key` to `receipt_keys`, unless it is there.
    pub fn add_receipt_key(&mut self, key: PublicKey) {
        if self.receipt_keys.iter().all(|one| one.key != key) {
            self.receipt_keys.push(key.into());
        }
    }

    /// Makes the rounds of `tasks` the last in which receipts count of the keys before `active_key`, unless they
    /// are retired. `tasks` has every task that the deployment has had.
    pub fn retire_receipt_keys(
        &mut self,
        active_key: PublicKey,
        tasks: &BTreeMap<TaskId, TaskPosition>,
    ) {
        let mut table = self.take_retirement_table();
        let earlier_count = (self.receipt_keys.iter())
            .take_while(|one| one.key != active_key)
            .count();
        let current_rounds =
            LastRounds::from_iter(tasks.iter().map(|(&id, task)| (id, task.round)));
        // Keys that release 0.5.0 retired have no row either.
        for index in table.len()..earlier_count {
            let listed = (self.receipt_keys[index..].iter())
                .map_while(|one| one.last_rounds.as_ref())
                .find(|rounds| !rounds.is_empty());
            let mut last_rounds = listed.unwrap_or(&current_rounds).clone();
            table.push(Retirement::extract_from(&mut last_rounds, tasks));
            let own_rounds = &mut self.receipt_keys[index].last_rounds;
            if own_rounds.as_ref().is_none_or(|own| !own.is_empty()) {
                *own_rounds = Some(last_rounds);
            }
        }
        // The policy is part of every state of the log, so the lists leave half of it free if they can.
        self.share_last_rounds(table.len(), |policy| {
            encode(&policy.receipt_keys).len() > MAX_POLICY_BYTES / 2
        });
        self.store_retirement_table(table, |task_id| {
            tasks.get(task_id).map(|task| task.creation_index)
        });
    }

    /// Shortens the retired receipt keys until the policy has at most [`MAX_POLICY_BYTES`], if that is possible.
    /// No key counts in more rounds afterwards.
    pub fn shrink_to_limit(&mut self) {
        let table = self.take_retirement_table();
        self.store_retirement_table(table, |_| None);
    }

    pub(crate) fn check_receipt_keys(&self) -> Result<(), PolicyError> {
        let (table, keys) = self.split_receipt_keys().ok_or(PolicyError::ReceiptKeys)?;
        let retired_keys = keys.iter().take_while(|one| one.last_rounds.is_some());
        let retired_count = retired_keys.count();
        (keys.iter().all(|one| one.key.is_strong())
            && (table.len()..keys.len()).contains(&retired_count))
        .then_some(())
        .ok_or(PolicyError::ReceiptKeys)
    }

    /// Returns the retirement table, unless it is malformed, and the keys after it. Row `i` belongs to key `i`.
    fn split_receipt_keys(&self) -> Option<(Vec<Retirement>, &[ReceiptKey])> {
        match self.receipt_keys.split_first() {
            Some((first, keys)) if first.key == TABLE_KEY => {
                Some((unpack_table(first.last_rounds.as_ref()?)?, keys))
            }
            _ => Some((Vec::new(), &self.receipt_keys)),
        }
    }

    fn take_retirement_table(&mut self) -> Vec<Retirement> {
        let Some((table, keys)) = self.split_receipt_keys() else {
            return Vec::new();
        };
        self.receipt_keys = keys.to_vec();
        table
    }

    /// Inserts `table`. To make room, it first empties earlier keys' lists, then drops ended tasks from the
    /// remaining list, by ascending `find_creation_index`, and finally drops the oldest keys.
    fn store_retirement_table(
        &mut self,
        mut table: Vec<Retirement>,
        find_creation_index: impl Fn(&TaskId) -> Option<u64>,
    ) {
        let Some(last_row) = table.last() else {
            return;
        };
        let range_end = *get_round_range(last_row.recovery_count).end();
        let count_excess_bytes = |policy: &Self, table: &[Retirement]| {
            let size = encode(policy).len() + encode(&pack_table(table)).len();
            size.saturating_sub(MAX_POLICY_BYTES)
        };
        self.share_last_rounds(table.len(), |policy| count_excess_bytes(policy, &table) > 0);
        let excess_count = count_excess_bytes(self, &table).div_ceil(ITEM_BYTES);
        let last_key = self.receipt_keys.get_mut(table.len() - 1);
        if let Some(last_rounds) = last_key.and_then(|one| one.last_rounds.as_mut()) {
            let ended = last_rounds.iter().filter(|(_, round)| **round == range_end);
            let mut ended_ids = Vec::from_iter(ended.map(|(&task_id, _)| task_id));
            ended_ids.sort_by_key(find_creation_index);
            for task_id in ended_ids.iter().take(excess_count) {
                last_rounds.remove(task_id);
            }
        }
        while table.len() > MIN_RETIRED_KEY_COUNT && count_excess_bytes(self, &table) > 0 {
            table.remove(0);
            self.receipt_keys.remove(0);
        }
        self.receipt_keys.insert(0, pack_table(&table));
    }

    /// Empties the lists of the first `retired_count` keys but the last, oldest first, while `is_too_large`.
    fn share_last_rounds(&mut self, retired_count: usize, is_too_large: impl Fn(&Self) -> bool) {
        for index in 0..retired_count.saturating_sub(1) {
            let last_rounds = &self.receipt_keys[index].last_rounds;
            if last_rounds.as_ref().is_some_and(|own| !own.is_empty()) && is_too_large(self) {
                self.receipt_keys[index].last_rounds = Some(LastRounds::new());
            }
        }
    }
}

fn pack_table(table: &[Retirement]) -> ReceiptKey {
    let bytes = encode(&table);
    let chunks = bytes.chunks(ITEM_BYTES - ITEM_INDEX_BYTES);
    let items = chunks.enumerate().map(|(index, chunk)| {
        let mut item = [&(index as u16).to_be_bytes(), chunk].concat();
        item.resize(ITEM_BYTES, 0);
        let task_id = TaskId(Digest(std::array::from_fn(|offset| item[offset])));
        let round = u64::from_le_bytes(std::array::from_fn(|offset| item[32 + offset]));
        (task_id, RoundNumber(round))
    });
    ReceiptKey {
        key: TABLE_KEY,
        last_rounds: Some(items.collect()),
    }
}

fn unpack_table(items: &LastRounds) -> Option<Vec<Retirement>> {
    let mut bytes = Vec::new();
    for (TaskId(Digest(task_id)), round) in items {
        bytes.extend(&task_id[ITEM_INDEX_BYTES..]);
        bytes.extend(round.0.to_le_bytes());
    }
    Vec::deserialize(&mut &bytes[..]).ok()
}

impl Trust {
    /// Lists the keys whose receipts count in `round`.
    pub fn list_receipt_keys(&self, round: RoundNumber) -> Vec<PublicKey> {
        let Some(policy) = self.policy() else {
            return self.receipt_keys.clone();
        };
        let (table, policy_keys) = policy.split_receipt_keys().unwrap_or_default();
        let creation_index = (self.task.definition()).map_or(0, |own| own.created_task_count);
        let (mut keys, mut last_round) = (Vec::new(), None);
        for (index, one) in policy_keys.iter().enumerate().rev() {
            if let Some(rounds) = one.last_rounds.as_ref().filter(|rounds| !rounds.is_empty()) {
                last_round = rounds.get(&self.task.id());
            }
            let is_counted = match table.get(index) {
                Some(retirement) => !retirement.precedes_round(creation_index, round),
                None => one.last_rounds.is_none() || Some(&round) <= last_round,
            };
            keys.extend(is_counted.then_some(one.key));
        }
        keys.reverse();
        keys
    }

    /// Lists the receipt keys of the trust file and of the policy, also the retired ones. Any of them may
    /// have signed a watermark or a ledger mark.
    pub fn list_known_receipt_keys(&self) -> Vec<PublicKey> {
        let policy_keys = self
            .policy()
            .into_iter()
            .flat_map(|policy| &policy.receipt_keys);
        let added_keys = policy_keys
            .map(|one| one.key)
            .filter(|key| *key != TABLE_KEY && !self.receipt_keys.contains(key));
        self.receipt_keys
            .iter()
            .copied()
            .chain(added_keys)
            .collect()
    }
}
