//! The main socket, and the spare ones that give a [`Path`](ballast_transport::Path) other flows.
//!
//! A spare one is opened when something is first sent from it, and closed once it has lain unused.

use std::io;
use std::net::SocketAddr;
use std::os::fd::AsRawFd;

use ballast_transport::FLOWS;
use mio::event::Event;
use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use socket2::Socket;

use super::sys;

/// A bit for each flow.
pub type FlowSet = u16;
const _: () = assert!(FLOWS as u32 <= FlowSet::BITS);

pub struct Sockets {
    main: Socket,
    /// By flow. The first is never used.
    spares: [Option<Socket>; FLOWS as usize],
    /// Since the last sweep.
    used: FlowSet,
    /// Where a spare one is bound: the main one's address, and any port.
    spare_address: SocketAddr,
    /// Without a descriptor for it, no further socket is opened.
    registry: Option<Registry>,
    /// The main one's. The spare ones share the next.
    token: Token,
}

fn register(registry: &Registry, socket: &Socket, token: Token, flow: u8) -> io::Result<()> {
    let token = Token(token.0 + usize::from(flow > 0));
    registry.register(&mut SourceFd(&socket.as_raw_fd()), token, Interest::READABLE)
}

impl Sockets {
    pub fn bind(address: SocketAddr, registry: &Registry, token: Token) -> io::Result<Self> {
        let (main, mut spare_address) = (sys::bind(address)?, address);
        sys::warn_of_small_buffers(&main)?;
        register(registry, &main, token, 0)?;
        spare_address.set_port(0);
        let (spares, registry) = (Default::default(), registry.try_clone().ok());
        Ok(Self { main, spares, used: 0, spare_address, registry, token })
    }

    fn all(&self) -> impl Iterator<Item = (u8, &Socket)> {
        let spares = (0..).zip(&self.spares).filter_map(|(flow, it)| Some((flow, it.as_ref()?)));
        [(0, &self.main)].into_iter().chain(spares)
    }

    pub fn move_events(&mut self, from: &Registry, to: &Registry, token: Token) -> io::Result<()> {
        for (flow, socket) in self.all() {
            register(to, socket, token, flow)?;
            from.deregister(&mut SourceFd(&socket.as_raw_fd()))?;
        }
        (self.registry, self.token) = (to.try_clone().ok(), token);
        Ok(())
    }

    /// The flow's socket. The main one stands in for one that cannot be opened.
    pub fn get(&mut self, flow: u8) -> &Socket {
        if flow == 0 {
            return &self.main;
        }
        self.used |= 1 << flow;
        let spare = &mut self.spares[usize::from(flow)];
        if let (None, Some(registry)) = (&spare, &self.registry) {
            let socket = sys::bind(self.spare_address).ok();
            *spare = socket.filter(|it| register(registry, it, self.token, flow).is_ok());
        }
        spare.as_ref().unwrap_or(&self.main)
    }

    /// The flows that have datagrams, and those that have errors.
    pub fn sort(&self, event: &Event) -> (FlowSet, FlowSet) {
        if event.token() == self.token {
            return ((event.is_readable() || event.is_error()).into(), event.is_error().into());
        }
        let spares = || self.all().skip(1);
        let mut asked = Vec::from_iter(spares().map(|(_, it)| PollFd::new(it, PollFlags::IN)));
        let has_failed = poll(&mut asked, Some(&Timespec::default())).is_err();
        let having = |flags| {
            let news =
                spares().zip(&asked).filter(|(_, it)| has_failed || it.revents().intersects(flags));
            news.fold(0, |set, ((flow, _), _)| set | 1 << flow)
        };
        (having(PollFlags::IN | PollFlags::ERR), having(PollFlags::ERR))
    }

    /// Closes the spare ones that have not been used since the last call.
    pub fn close_unused(&mut self) {
        let used = std::mem::take(&mut self.used);
        for (flow, spare) in self.spares.iter_mut().enumerate() {
            spare.take_if(|_| used & 1 << flow == 0);
        }
    }
}
