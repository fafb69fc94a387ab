//! epoll against io_uring for sockets: a mesh of threads, each pair bouncing one message.
//!
//!     cargo run --release --example sockets -- THREADS BYTES

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::fd::AsRawFd;
use std::time::{Duration, Instant};

use io_uring::{IoUring, cqueue, opcode, squeue, types};
use mio::{Events, Interest, Poll, Token, unix::SourceFd};
use rustix::time::{ClockId, clock_gettime};

const RUN: Duration = Duration::from_secs(2);
const BUFFER: usize = 64 << 10;

fn epoll(mut sockets: Vec<TcpStream>, message: &[u8]) -> usize {
    let (mut poll, mut events) = (Poll::new().unwrap(), Events::with_capacity(64));
    for (at, socket) in sockets.iter().enumerate() {
        let mut fd = SourceFd(&socket.as_raw_fd());
        poll.registry().register(&mut fd, Token(at), Interest::READABLE).unwrap();
    }
    let (mut buffer, mut bytes, start) =
        (vec![0; 2 * BUFFER], vec![0; sockets.len()], Instant::now());
    while start.elapsed() < RUN {
        _ = poll.poll(&mut events, None);
        if events.iter().any(|event| event.is_read_closed()) {
            break;
        }
        for Token(at) in events.iter().map(|event| event.token()) {
            bytes[at] += sockets[at].read(&mut buffer).unwrap_or(0);
            if bytes[at] % message.len() == 0 {
                _ = sockets[at].write(message);
            }
        }
    }
    bytes.iter().sum::<usize>() / message.len()
}

/// Multishot receives into provided buffers, deferred task work, one system call a turn.
fn uring(sockets: Vec<TcpStream>, message: &'static [u8]) -> usize {
    let mut ring: IoUring =
        IoUring::builder().setup_single_issuer().setup_defer_taskrun().build(256).unwrap();
    let buffers = vec![0u8; 32 * BUFFER].leak().as_mut_ptr();
    let provide = |id: u16| {
        let buffer = buffers.wrapping_add(usize::from(id) * BUFFER);
        let entry = opcode::ProvideBuffers::new(buffer, BUFFER as i32, 1, 0, id).build();
        entry.flags(squeue::Flags::SKIP_SUCCESS).user_data(u64::MAX)
    };
    let fd = |at: usize| types::Fd(sockets[at].as_raw_fd());
    let receive = |at| opcode::RecvMulti::new(fd(at), 0).build().user_data(at as u64);
    let mut entries: Vec<_> = (0..32).map(provide).chain((0..sockets.len()).map(receive)).collect();
    let (mut bytes, start) = (vec![0; sockets.len()], Instant::now());
    'run: while start.elapsed() < RUN {
        // SAFETY: the buffers and the message are never freed.
        unsafe { ring.submission().push_multiple(&entries) }.unwrap();
        entries.clear();
        _ = ring.submit_and_wait(1);
        for done in ring.completion().filter(|done| done.user_data() != u64::MAX) {
            let (at, Some(id)) = (done.user_data() as usize, cqueue::buffer_select(done.flags()))
            else {
                break 'run;
            };
            entries.push(provide(id));
            bytes[at] += done.result() as usize;
            if bytes[at] % message.len() == 0 {
                let send = opcode::Send::new(fd(at), message.as_ptr(), message.len() as u32);
                entries.push(send.build().flags(squeue::Flags::SKIP_SUCCESS).user_data(u64::MAX));
            }
        }
    }
    sockets.iter().for_each(|socket| _ = socket.shutdown(std::net::Shutdown::Both));
    bytes.iter().sum::<usize>() / message.len()
}

fn mesh(threads: usize, message: &[u8]) -> Vec<Vec<TcpStream>> {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut mesh: Vec<_> = (0..threads).map(|_| Vec::new()).collect();
    for (a, b) in (0..threads).flat_map(|a| (0..a).map(move |b| (a, b))) {
        let mut near = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        near.write_all(message).unwrap();
        for (thread, socket) in [(a, near), (b, listener.accept().unwrap().0)] {
            socket.set_nodelay(true).and(socket.set_nonblocking(true)).unwrap();
            mesh[thread].push(socket);
        }
    }
    mesh
}

fn cpu_seconds() -> f64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

fn main() {
    let numbers: Vec<usize> = std::env::args().skip(1).map(|word| word.parse().unwrap()).collect();
    let message: &[u8] = vec![1; numbers[1]].leak();
    for (name, engine) in [("epoll", epoll as fn(_, _) -> _), ("io_uring", uring)] {
        let before = cpu_seconds();
        let start = |sockets| std::thread::spawn(move || engine(sockets, message));
        let threads: Vec<_> = mesh(numbers[0], message).into_iter().map(start).collect();
        let count = threads.into_iter().map(|thread| thread.join().unwrap()).sum::<usize>() as f64;
        let (rate, cost) = (count / RUN.as_secs_f64(), (cpu_seconds() - before) * 1e6 / count);
        println!("{name:9} {rate:8.0} messages/s, {cost:5.2} µs of CPU each");
    }
}
