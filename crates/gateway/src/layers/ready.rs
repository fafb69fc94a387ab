//! Reads of ancestors that have their blocks, and wait for their turn to be answered.
//!
//! No node holds back a read that the cache answers, so a boot storm would fill the lane's turns, and
//! every other guest would wait through them. A turn therefore answers only a few.
//!
//! The read that has fetched the blocks waits in line too. Its guest would otherwise run ahead of the
//! others, and push out of the cache what they have yet to read.

use std::collections::VecDeque;

use ballast_wire::Blocks;
use ballast_wire::share::{self, SMALL_COST};

use crate::path::piece::Piece;

/// What each line may cost in a turn: one read of 64 KiB, or a few small ones.
const TURN_COST: u32 = 16;

/// Small reads have a line of their own, so that they do not wait behind a storm of large ones.
#[derive(Default)]
pub struct Ready {
    lines: [VecDeque<(Piece, Blocks)>; 2],
    /// What each has cost in this turn.
    spent: [u32; 2],
}

impl Ready {
    pub fn push(&mut self, piece: Piece, blocks: Blocks) {
        self.lines[usize::from(cost_of(&blocks) > SMALL_COST)].push_back((piece, blocks));
    }

    /// The next that this turn answers. Once there is none, the next turn has begun.
    pub fn pop(&mut self) -> Option<(Piece, Blocks)> {
        for (line, spent) in self.lines.iter_mut().zip(&mut self.spent) {
            if let Some((piece, blocks)) = line.pop_front_if(|_| *spent < TURN_COST) {
                *spent += cost_of(&blocks);
                return Some((piece, blocks));
            }
        }
        self.spent = Default::default();
        None
    }

    pub fn is_empty(&self) -> bool {
        self.lines.iter().all(VecDeque::is_empty)
    }

    pub fn retain(&mut self, keep: impl Fn(&Piece) -> bool) {
        self.lines.iter_mut().for_each(|line| line.retain(|(piece, _)| keep(piece)));
    }

    pub fn pieces_mut(&mut self) -> impl Iterator<Item = &mut Piece> {
        self.lines.iter_mut().flatten().map(|(piece, _)| piece)
    }
}

fn cost_of(blocks: &Blocks) -> u32 {
    share::cost(blocks.data.len() / ballast_map::BLOCK_SIZE)
}
