//! The product's messages, as bytes on a connection.

use safezone_protocol::wire::{Codec, Message};

use crate::{Agenda, Network, Segment, Socket};

/// One end of a link, with the product's codecs.
pub struct Link<Out, In> {
    /// Its socket.
    pub socket: Socket,
    encoder: Codec<Out>,
    decoder: Codec<In>,
}

impl<Out: Message, In: Message> Link<Out, In> {
    /// A link on which nothing has been said.
    pub fn new(socket: Socket) -> Self {
        Self { socket, encoder: Codec::default(), decoder: Codec::default() }
    }

    /// Encodes a message, and sends it.
    pub fn send(&mut self, network: &mut Network, agenda: &mut impl Agenda, message: &Out) {
        let mut bytes = Vec::new();
        self.encoder.encode(message, &mut bytes);
        network.send(agenda, self.socket, Segment::Data(bytes));
    }

    /// Decodes the next message.
    pub fn read(&mut self, bytes: &[u8]) -> In {
        self.decoder.decode(bytes).expect("the codec reads what it wrote")
    }
}
