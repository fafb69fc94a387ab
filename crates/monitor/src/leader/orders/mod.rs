//! Operators' orders and questions.

pub(super) mod advice;
pub(super) mod operator;
pub(super) mod quorum;
pub(super) mod refusals;
pub(super) mod upgrade;

#[derive(Default)]
pub(super) struct Orders {
    pub operator: operator::Operator,
    pub refusals: refusals::Refusals,
}
