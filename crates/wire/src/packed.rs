//! The whole map, which is too large to encode again for each of those who are sent it.

use ballast_map::{Format, Map};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::Steps;
use crate::frame::{Encoded, serialize};

/// A format, a map, and the last few steps that led to it, which its receiver can pass on.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Packed(#[serde(skip)] pub(crate) Bytes);

impl Encoded for Map {
    fn write(&self, format: Format, out: &mut Vec<u8>) {
        serialize(&(self, &self.cautions), out);
        if format >= Format::TEN {
            serialize(&(&self.ten, &self.groups.named), out);
        }
    }

    fn read(format: Format, bytes: &[u8]) -> postcard::Result<(Self, &[u8])> {
        let (mut map, mut rest): (Self, _) = postcard::take_from_bytes(bytes)?;
        (map.cautions, rest) = postcard::take_from_bytes(rest)?;
        if format >= Format::TEN {
            ((map.ten, map.groups.named), rest) = postcard::take_from_bytes(rest)?;
            map.follow_named_pools();
        }
        Ok((map, rest))
    }
}

impl Packed {
    /// Encodes `map` in the format that it names.
    pub fn of(map: &Map, latest: &Steps) -> Self {
        let format = map.settings.format.or_newest();
        let mut bytes = vec![format.0];
        if format >= Format::TEN {
            let (rest, table) = map.parted();
            rest.write(format, &mut bytes);
            serialize(&table, &mut bytes);
        } else {
            map.write(format, &mut bytes);
        }
        serialize(latest, &mut bytes);
        bytes.extend_from_slice(&latest.bytes);
        Self(bytes.into())
    }

    /// In bytes.
    pub fn size(&self) -> usize {
        self.0.len()
    }

    /// Nothing unless both parts are well formed, and end at the same epoch.
    pub fn open(&self) -> Option<(Map, Steps)> {
        let (&format, rest) = self.0.split_first()?;
        Format(format).check().ok()?;
        let (mut map, mut rest) = Map::read(Format(format), rest).ok()?;
        if Format(format) >= Format::TEN {
            let (table, beyond) = postcard::take_from_bytes(rest).ok()?;
            (map, rest) = (map.joined(table)?, beyond);
        }
        let (steps, rest) = postcard::take_from_bytes(rest).ok()?;
        let steps = Steps { bytes: self.0.slice_ref(rest), ..steps };
        (map.is_well_formed() && steps.epoch() == map.epoch && steps.decode().is_some())
            .then_some((map, steps))
    }
}

#[cfg(test)]
mod tests {
    use ballast_map::placement::{self, Site};
    use ballast_map::{Change, Epoch, Group, GroupId, Learner, Members, NodeId, Tables};

    use super::*;
    use crate::{MapKey, Reach, Signer};

    fn founded(nodes: u32, format: Format) -> Map {
        let site = |node| Site { node: NodeId(node), domain: node % 18, weight: 1 };
        let sites: Vec<_> = (0..nodes).map(site).collect();
        let mut homes = vec![Members::new(); placement::groups_for(sites.len(), 180)];
        placement::place(&mut homes, &sites, &[]).unwrap();
        let group = |home: Members| {
            let mut group =
                Group { acting: home.clone(), home, interval: Epoch(1), ..Group::default() };
            group.make_plain();
            group
        };
        let mut map = Map { epoch: Epoch(1), ..Map::default() };
        map.settings.format = format;
        map.change(&Change::Found(homes.into_iter().map(group).collect()));
        map
    }

    fn pack(map: &Map) -> Packed {
        let reach = Reach { epoch: map.epoch, ..Reach::default() };
        let signature = Signer::new(MapKey::default()).sign(reach, Default::default());
        Packed::of(map, &Steps::none(signature.into()))
    }

    /// Nodes have come and gone, and groups are in every state.
    fn weathered(nodes: u32) -> Map {
        let mut map = founded(nodes, Format::TEN);
        for turn in 0..nodes {
            map.epoch = map.epoch.next();
            let (id, stranger) = (GroupId(turn * 7), NodeId(nodes + turn));
            let mut group = map.groups[id.0 as usize].clone();
            group.pin();
            group.interval = map.epoch;
            match turn % 6 {
                0 => group.acting.reverse(),
                1 => group.acting[1] = stranger,
                2 => group.acting.truncate(2),
                3 => group.former_holders.push(stranger),
                4 => group.emergency = true,
                _ => group.learners.push(Learner { node: stranger, wanted: true }),
            }
            if turn % 12 < 4 {
                group.make_plain();
            }
            map.change(&Change::Group(id, group));
            map.change(&Change::Leave(NodeId(turn)));
            if turn % 10 > 0 {
                map.change(&Change::Back(NodeId(turn)));
            }
        }
        map
    }

    #[test]
    fn a_map_comes_out_as_it_went_in() {
        let mut empty = Map::default();
        empty.settings.format = Format::TEN;
        for map in [empty, founded(3, Format::TEN), founded(40, Format::NINE), weathered(300)] {
            assert!(pack(&map).open().is_some_and(|(opened, _)| opened == map));
        }
    }

    #[test]
    fn a_fleet_s_groups_take_under_five_bytes_each() {
        let map = founded(1500, Format::TEN);
        assert!(pack(&map).size() < 5 * map.groups.len(), "{}", pack(&map).size());
    }

    #[test]
    fn the_table_is_pinned() {
        let write = |_, table: Tables| postcard::to_extend(&table, Vec::new()).unwrap();
        ballast_shape::pin("map-table", write, |_, bytes| postcard::from_bytes(bytes).unwrap());
    }

    #[test]
    fn no_damage_to_a_packed_map_causes_a_panic() {
        let Packed(whole) = pack(&weathered(6));
        for (at, mask) in (0..whole.len()).flat_map(|at| [(at, 1), (at, 0x7f), (at, 0xff)]) {
            let mut bytes = whole.to_vec();
            bytes[at] ^= mask;
            assert!(Packed(bytes.into()).open().is_none_or(|(map, _)| map.is_well_formed()));
            assert!(Packed(whole.slice(..at)).open().is_none());
        }
    }
}
