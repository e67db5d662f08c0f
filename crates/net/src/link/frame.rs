//! A frame is its payload's length in LEB128, then the payload. Most messages are short, and pay one byte.

use std::io::ErrorKind;

use bytes::{Buf, BytesMut};
use safezone_protocol::wire::WireError;
use tokio::io::{AsyncReadExt, AsyncWriteExt, ReadHalf, WriteHalf};

use super::LinkError;
use super::traffic::Flow;
use crate::socket::Stream;

/// Enough for 28 bits of length.
const MAX_PREFIX_BYTES: usize = 4;

/// What an idle link keeps for reading. A coordinator has thousands of them.
const IDLE_BUFFER_BYTES: usize = 512;

/// Both directions of a connection, as frames.
pub(super) struct Frames {
    pub reader: FrameReader,
    pub writer: FrameWriter,
}

impl Frames {
    pub fn new(stream: Box<dyn Stream>) -> Self {
        let (reader, writer) = tokio::io::split(stream);
        Self {
            reader: FrameReader { stream: reader, buffer: BytesMut::new(), flow: Flow::default() },
            writer: FrameWriter { stream: writer, flow: Flow::default() },
        }
    }
}

pub(super) struct FrameReader {
    stream: ReadHalf<Box<dyn Stream>>,
    buffer: BytesMut,
    pub flow: Flow,
}

impl FrameReader {
    /// The next payload. Cancelling this loses nothing.
    pub async fn read(&mut self, max_bytes: usize) -> Result<BytesMut, LinkError> {
        self.read_within(|| max_bytes).await
    }

    /// The same, with a limit that may change while the link is idle.
    pub async fn read_within(&mut self, max_bytes: impl Fn() -> usize) -> Result<BytesMut, LinkError> {
        loop {
            if let Some(payload) = self.take(max_bytes())? {
                return Ok(payload);
            }
            // The buffer grows with the bytes that arrive, never with the length that was claimed.
            if self.buffer.len() == self.buffer.capacity() {
                self.buffer.reserve(IDLE_BUFFER_BYTES);
            }
            match self.stream.read_buf(&mut self.buffer).await {
                Ok(0) => return Err(LinkError::Closed),
                // TLS reports a close with no farewell, which cannot cut a frame short unnoticed.
                Err(error) if error.kind() == ErrorKind::UnexpectedEof => return Err(LinkError::Closed),
                outcome => outcome?,
            };
        }
    }

    fn take(&mut self, max_bytes: usize) -> Result<Option<BytesMut>, WireError> {
        let Some((prefix_bytes, payload_bytes)) = read_prefix(&self.buffer)? else { return Ok(None) };
        if payload_bytes > max_bytes {
            return Err(WireError("the frame is too long"));
        }
        if self.buffer.len() < prefix_bytes + payload_bytes {
            return Ok(None);
        }
        self.flow.count(prefix_bytes + payload_bytes);
        self.buffer.advance(prefix_bytes);
        let payload = self.buffer.split_to(payload_bytes);
        if payload_bytes > IDLE_BUFFER_BYTES {
            self.buffer = BytesMut::from(&self.buffer[..]);
        }
        Ok(Some(payload))
    }
}

pub(super) struct FrameWriter {
    stream: WriteHalf<Box<dyn Stream>>,
    pub flow: Flow,
}

impl FrameWriter {
    /// Sends a frame in one write, so that it is one TLS record and one packet.
    pub async fn write(&mut self, payload: &[u8]) -> Result<(), LinkError> {
        let frame = frame(payload);
        self.stream.write_all(&frame).await?;
        self.stream.flush().await?;
        self.flow.count(frame.len());
        Ok(())
    }
}

/// The bytes that a payload takes on a link.
pub(super) fn frame(payload: &[u8]) -> Vec<u8> {
    let mut frame = Vec::with_capacity(MAX_PREFIX_BYTES + payload.len());
    let mut length = payload.len();
    while length >= 0x80 {
        frame.push(length.to_le_bytes()[0] | 0x80);
        length >>= 7;
    }
    frame.push(length.to_le_bytes()[0]);
    frame.extend_from_slice(payload);
    frame
}

/// The sizes of the prefix and of the payload, once the whole prefix is there.
fn read_prefix(bytes: &[u8]) -> Result<Option<(usize, usize)>, WireError> {
    let mut length = 0;
    for index in 0..MAX_PREFIX_BYTES {
        let Some(byte) = bytes.get(index) else { return Ok(None) };
        length |= usize::from(byte & 0x7f) << (7 * index);
        if byte & 0x80 == 0 {
            return Ok(Some((index + 1, length)));
        }
    }
    Err(WireError("the frame is too long"))
}

#[cfg(test)]
mod tests {
    use safezone_protocol::wire::MAX_MESSAGE_BYTES;

    use super::*;

    /// Two ends of a pipe that carries three bytes at a time.
    fn narrow_pipe() -> (Frames, Frames) {
        let (near, far) = tokio::io::duplex(3);
        (Frames::new(Box::new(near)), Frames::new(Box::new(far)))
    }

    #[tokio::test]
    async fn frames_survive_being_split_anywhere() {
        let (mut near, mut far) = narrow_pipe();
        for length in [0, 1, 127, 128, 513, 16_383, 16_384, 2] {
            let payload: Vec<u8> = (0..=u8::MAX).cycle().take(length).collect();
            let (written, read) =
                tokio::join!(near.writer.write(&payload), far.reader.read(MAX_MESSAGE_BYTES));
            written.unwrap();
            assert_eq!(read.unwrap(), payload);
        }
        assert!(far.reader.buffer.capacity() <= IDLE_BUFFER_BYTES);
    }

    #[tokio::test]
    async fn a_long_frame_is_refused_before_it_is_read() {
        let (mut near, mut far) = narrow_pipe();
        near.writer.stream.write_all(&[0xff, 0xff, 0x7f]).await.unwrap();
        assert!(matches!(far.reader.read(1024).await, Err(LinkError::Malformed(_))));
    }
}
