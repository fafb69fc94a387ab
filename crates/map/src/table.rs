//! The groups of a whole map, as they travel from format 10 on: in a third of the bytes.
//!
//! Nearly every group is three nodes in some order, and two epochs that many others share. So each
//! of those is a column, which lists its few values once and then gives their places in as few bits as will do.

use std::collections::BTreeMap;
use std::hash::Hash;

use arrayvec::ArrayVec;
use ballast_cast::Cast;
use bitstream_io::{BitRead, BitReader, BitWrite, BitWriter, LittleEndian};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::{ByGroup, COPIES, Epoch, Group, GroupId, Map, NodeId, PoolId};

/// Every group of a map.
#[derive(Serialize, Deserialize)]
pub struct Tables(BTreeMap<PoolId, Table>);

/// Every group of a pool, each by its number there.
#[derive(Serialize, Deserialize)]
struct Table {
    /// Those that the columns cannot describe, in order. The columns have all the others.
    irregular: Vec<(GroupId, Group)>,
    /// Three for each group.
    homes: Column<NodeId>,
    shapes: Column<Shape>,
    planned_intervals: Column<Epoch>,
    intervals: Column<Epoch>,
}

/// A group's planned members, as places in its home.
#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Shape {
    members: ArrayVec<u8, COPIES>,
    is_plain: bool,
}

#[derive(Serialize, Deserialize)]
struct Column<T> {
    values: Vec<T>,
    len: usize,
    /// Nothing if there is only one value.
    places: Vec<u8>,
}

impl Shape {
    fn of(group: &Group) -> Option<Self> {
        let planned = group.clone().into_planned();
        let Group { home, acting, learners, former_holders, emergency, interval: _, lineup: _ } =
            &planned;
        let place = |node| Some(home.iter().position(|it| it == node)?.exact::<u8>());
        let members = acting.iter().map(place).collect::<Option<_>>()?;
        (home.is_full() && learners.is_empty() && former_holders.is_empty() && !emergency)
            .then_some(Self { members, is_plain: group.is_plain() })
    }
}

impl<T: Clone + Eq + Hash> Column<T> {
    fn of(all: impl Iterator<Item = T>) -> Self {
        let (mut values, mut known) = (Vec::new(), FxHashMap::default());
        let place = |value: T| {
            *known.entry(value).or_insert_with_key(|value| {
                values.push(value.clone());
                (values.len() - 1).exact::<u32>()
            })
        };
        let places: Vec<u32> = all.map(place).collect();
        let mut column = Self { values, len: places.len(), places: Vec::new() };
        let width = column.width();
        let mut bits = BitWriter::endian(&mut column.places, LittleEndian);
        let written = places.into_iter().try_for_each(|place| bits.write_var(width, place));
        written.and_then(|()| bits.byte_align()).expect("every place fits");
        column
    }

    fn width(&self) -> u32 {
        self.values.len().next_power_of_two().ilog2()
    }

    /// It ends early if the column is malformed.
    fn iter(&self) -> impl Iterator<Item = &T> {
        let (mut bits, width) = (BitReader::endian(&self.places[..], LittleEndian), self.width());
        (0..self.len)
            .map_while(move |_| self.values.get(bits.read_var::<u32>(width).ok()? as usize))
    }
}

impl Table {
    fn of(groups: &[Group]) -> Self {
        let (mut regular, mut irregular) = (Vec::new(), Vec::new());
        for (id, group) in (0..).map(GroupId).zip(groups) {
            match Shape::of(group) {
                Some(shape) => regular.push((group, shape)),
                None => irregular.push((id, group.clone())),
            }
        }
        let groups = || regular.iter().map(|(group, _)| *group);
        Self {
            irregular,
            homes: Column::of(groups().flat_map(|group| group.home.iter().copied())),
            shapes: Column::of(regular.iter().map(|(_, shape)| shape.clone())),
            planned_intervals: Column::of(groups().map(Group::planned_interval)),
            intervals: Column::of(groups().map(|group| group.interval)),
        }
    }

    fn into_groups(self) -> Option<Vec<Group>> {
        // A home's nodes differ, so each takes a bit at least. That bounds what a few bytes can call for.
        let regular =
            Some(self.shapes.len).filter(|len| *len <= self.homes.places.len() * 8 / COPIES)?;
        let count = regular + self.irregular.len();
        let mut irregular = self.irregular.into_iter().peekable();
        let (mut homes, mut shapes) = (self.homes.iter().copied(), self.shapes.iter());
        let mut intervals = self.planned_intervals.iter().zip(self.intervals.iter());
        let mut groups = Vec::with_capacity(count);
        for id in (0..).map(GroupId).take(count) {
            if let Some((_, group)) = irregular.next_if(|(next, _)| *next == id) {
                groups.push(group);
                continue;
            }
            let home = [homes.next()?, homes.next()?, homes.next()?];
            let (shape, (&planned, &interval)) = (shapes.next()?, intervals.next()?);
            let group =
                groups.push_mut(Group { home: home.into(), interval: planned, ..Group::default() });
            for &place in &shape.members {
                group.acting.push(*home.get(usize::from(place))?);
            }
            if shape.is_plain {
                group.make_plain();
                group.interval = interval.max(planned);
            }
        }
        Some(groups)
    }
}

impl Map {
    /// The map without its groups, and those.
    pub fn parted(&self) -> (Self, Tables) {
        let tables = self.groups.pools().map(|(pool, groups)| (pool, Table::of(groups)));
        (Self { groups: ByGroup::default(), ..self.clone() }, Tables(tables.collect()))
    }

    /// Undoes [`Map::parted`], unless a table is malformed.
    pub fn joined(mut self, Tables(tables): Tables) -> Option<Self> {
        for (pool, table) in tables {
            *self.groups.of_mut(pool) = table.into_groups()?;
        }
        self.derive_all();
        Some(self)
    }
}
