//! One thread of a crew, and the nodes that it runs for now.
//!
//! A crew has one until that is busy. A node then goes on to another between two turns, with all that it has
//! under way, so nobody else can tell. A thread that has begun lasts as long as the process, since the kernel
//! would cancel the disk's operations that it has started.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;
use std::{env, io, mem, thread};

use ballast_map::Time;
use ballast_runtime::{Crew, Mailbox, Sender, Waker, now};
use ballast_wire::Tempo;
use ballast_wire::buffer::SharedPool;

use super::NodeDaemon;
use super::balance::{self, Move};
use super::crew::News;
use super::lodge::Lodger;
use super::voice::Voice;

/// How often each node is told how much processor time it has used.
const CPU_READING: Duration = Duration::from_millis(5);
/// After so long in others' turns, a node's timers must not blame a peer whose answer has come meanwhile.
const STALE: Duration = Duration::from_millis(1);
/// How long the load is measured for. It outlasts the burst that follows a short stall.
const WINDOW: Duration = Duration::from_millis(250);
/// How long an earlier thread must have had room for a node before that goes back.
const CALM_FOR: Duration = Duration::from_secs(3);

/// If this is set, nodes change threads four times a second, whatever the load. It is off by default, as it
/// gains nothing. Set it to test moves. See journal/crews.md.
const RESTLESS: &str = "BALLAST_RESTLESS_CREWS";

/// A node that runs.
pub struct Hand {
    pub daemon: NodeDaemon,
    pub voice: Voice,
    pub lodger: Option<Lodger>,
    pub journal_bytes: usize,
    /// When its next turn is due.
    due: Time,
    tempo: Tempo,
    /// How long its turns have taken since the last reading.
    turns: Duration,
    /// Its part of its threads' processor time: in all, and as the window began.
    worked: (Duration, Duration),
}

/// What a crew's threads share.
pub struct Roster {
    /// In the order in which they began.
    posts: Mutex<Vec<Post>>,
    is_stopping: AtomicBool,
    is_restless: bool,
    news: Sender<News>,
}

struct Post {
    orders: Sender<Order>,
    /// The share of its time for which it has lately worked.
    load: f64,
}

enum Order {
    Take(Box<Hand>),
    /// Some node may have to stop.
    HandOver,
}

pub struct Shift {
    crew: Crew,
    number: usize,
    roster: Arc<Roster>,
    orders: Mailbox<Order>,
    /// By their places. A call that was meant for one which has gone does its successor no harm.
    hands: Vec<Option<Box<Hand>>>,
    /// When the thread's processor time is next read, and what it was last.
    reading: (Time, Duration),
    window_began: Time,
    /// When none of its nodes last had an earlier thread to go to.
    needed_at: Time,
}

impl Hand {
    pub fn new(daemon: NodeDaemon, voice: Voice, journal_bytes: usize) -> Self {
        let ((lodger, due, turns, worked), tempo) = (Default::default(), Tempo::Prompt);
        Self { daemon, voice, lodger, journal_bytes, due, tempo, turns, worked }
    }
}

impl Roster {
    pub fn is_stopping(&self) -> bool {
        self.is_stopping.load(Ordering::Acquire)
    }

    /// Has every node hand its duties over.
    pub fn stop(&self) {
        self.is_stopping.store(true, Ordering::Release);
        self.hand_over();
    }

    /// Has each node that is to stop begin to.
    pub fn hand_over(&self) {
        self.posts().iter().for_each(|post| _ = post.orders.send(Order::HandOver));
    }

    fn posts(&self) -> MutexGuard<'_, Vec<Post>> {
        self.posts.lock().expect("nothing panics while it holds the posts")
    }
}

impl Shift {
    /// The first of a crew, for the calling thread, and the way in which that thread gets the crew's news.
    pub fn first() -> io::Result<(Self, Sender<News>, Mailbox<News>)> {
        let (crew, (posts, is_stopping)) = (Crew::new()?, Default::default());
        let ((news, mailbox), is_restless) = (crew.mailbox(), env::var_os(RESTLESS).is_some());
        let roster = Arc::new(Roster { posts, is_stopping, is_restless, news: news.clone() });
        let (shift, post) = Self::new(crew, 0, roster.clone());
        roster.posts().push(post);
        Ok((shift, news, mailbox))
    }

    fn new(crew: Crew, number: usize, roster: Arc<Roster>) -> (Self, Post) {
        let ((sender, orders), (hands, reading)) = (crew.mailbox(), Default::default());
        let (window_began, needed_at) = (now(), now());
        let shift = Self { crew, number, roster, orders, hands, reading, window_began, needed_at };
        (shift, Post { orders: sender, load: 0.0 })
    }

    pub fn roster(&self) -> &Roster {
        &self.roster
    }

    pub fn waker(&self) -> Waker {
        self.crew.waker()
    }

    /// Runs the node from now on.
    pub fn take(&mut self, mut hand: Box<Hand>) {
        let place = self.hands.iter().position(Option::is_none).unwrap_or(self.hands.len());
        if let Err(error) = hand.daemon.reactor.join(&self.crew, place) {
            return self.dismiss(hand, Err(error.into()));
        }
        hand.due = Time(0);
        self.hands.resize_with(self.hands.len().max(place + 1), || None);
        self.hands[place] = Some(hand);
        self.hand_over();
    }

    /// Sleeps once, and gives a turn to each node that needs one.
    pub fn work(&mut self) -> io::Result<()> {
        let hands = || self.hands.iter().flatten();
        let deadline = hands().map(|it| it.due).min().unwrap_or(Time::NEVER);
        let tempo = hands().map(|it| it.tempo).reduce(Crew::join_tempos).unwrap_or(Tempo::Prompt);
        let mut woke = self.wait(deadline, tempo)?;
        let mut began = woke;
        for place in 0..self.hands.len() {
            if began - woke > STALE {
                woke = self.wait(Time(0), Tempo::Prompt)?;
                began = woke;
            }
            let Some(hand) = self.hands[place].as_mut().filter(|it| it.due <= woke) else {
                continue;
            };
            let ending = hand.voice.speak(|| hand.daemon.turn(began));
            (hand.due, hand.tempo) = hand.daemon.due();
            let ended = now();
            hand.turns += ended - mem::replace(&mut began, ended);
            if let Some(outcome) = ending.map(|is_over| is_over.then_some(())).transpose() {
                let hand = self.hands[place].take().expect("it has just had a turn");
                self.dismiss(hand, outcome);
            }
        }
        if began >= self.reading.0 {
            self.share_out_time(began);
            self.review(began);
        }
        while let Some(order) = self.orders.take() {
            match order {
                Order::Take(hand) => self.take(hand),
                Order::HandOver => self.hand_over(),
            }
        }
        Ok(())
    }

    fn wait(&mut self, deadline: Time, tempo: Tempo) -> io::Result<Time> {
        self.crew.wait(deadline, tempo, |place, call| {
            if let Some(Some(hand)) = self.hands.get_mut(place) {
                hand.daemon.reactor.handle_call(&call);
                hand.due = Time(0);
            }
        })
    }

    fn hand_over(&mut self) {
        for hand in self.hands.iter_mut().flatten() {
            let is_unwanted = hand.lodger.as_ref().is_some_and(|it| it.farewell.is_said());
            if is_unwanted || self.roster.is_stopping() {
                hand.voice.speak(|| hand.daemon.hand_over(now()));
                hand.due = Time(0);
            }
        }
    }

    fn dismiss(&mut self, hand: Box<Hand>, outcome: anyhow::Result<()>) {
        // It may now have nothing to wake it for a review.
        self.roster.posts()[self.number].load = 0.0;
        _ = self.roster.news.send(News::Ended(hand, outcome));
    }

    /// A busy node is excused its delays, so each is charged only for its own turns. To read the thread's
    /// clock in each would take a system call.
    fn share_out_time(&mut self, now: Time) {
        let worked = self.crew.working_time();
        let (_, before) = mem::replace(&mut self.reading, (now + CPU_READING, worked));
        let all: Duration = self.hands.iter().flatten().map(|it| it.turns).sum();
        for hand in self.hands.iter_mut().flatten().filter(|it| !it.turns.is_zero()) {
            let share = mem::take(&mut hand.turns).div_duration_f64(all);
            hand.worked.0 += worked.saturating_sub(before).mul_f64(share);
            hand.daemon.node.handle_cpu_time(hand.worked.0);
        }
    }

    /// Sends a node to another thread, if that is called for.
    fn review(&mut self, now: Time) {
        let Some(window) = Some(now - self.window_began).filter(|it| *it >= WINDOW) else { return };
        self.window_began = now;
        let load = |(place, hand): (usize, &mut Option<Box<Hand>>)| {
            let (worked, before) = &mut hand.as_mut()?.worked;
            Some((place, (*worked - mem::replace(before, *worked)).div_duration_f64(window)))
        };
        let own = Vec::from_iter(self.hands.iter_mut().enumerate().filter_map(load));
        let roster = self.roster.clone();
        let mut posts = roster.posts();
        posts[self.number].load = own.iter().map(|(_, load)| load).sum();
        let threads = Vec::from_iter(posts.iter().map(|it| it.load));
        let gather = balance::gather(&own, &threads[..self.number]);
        if gather.is_none() {
            self.needed_at = now;
        }
        let advice = match roster.is_restless {
            true => balance::shuffle(&own, self.number),
            false => balance::spread(&own, &threads)
                .or(gather.filter(|_| now - self.needed_at >= CALM_FOR)),
        };
        let Some(Move { place, load, to }) = advice else { return };
        if to == posts.len() {
            // Without descriptors or a thread to spare, this one goes on with them all.
            let Ok(post) = self.spawn(to) else { return };
            posts.push(post);
        }
        let hand = self.hands[place].take().expect("it has a load");
        hand.voice.speak(|| tracing::debug!(from = self.number, to, load, "changing threads"));
        posts[self.number].load -= load;
        posts[to].load += load;
        _ = posts[to].orders.send(Order::Take(hand));
    }

    fn spawn(&self, number: usize) -> io::Result<Post> {
        let (mut shift, post) = Self::new(Crew::new()?, number, self.roster.clone());
        let pool = SharedPool::of_this_thread();
        thread::Builder::new().name(format!("crew-{number}")).spawn(move || {
            pool.adopt();
            loop {
                shift.work().expect("a thread can always wait");
            }
        })?;
        Ok(post)
    }
}
