//! The fields that follow a message's end, where a reader of the first release of this version skips them.
//!
//! Each is a tag of one byte and then a value in postcard's format, and is left out while it has its default. Tags rise,
//! so a reader stops at the first one that it does not know.

use serde::Serialize;
use serde::de::DeserializeOwned;

use super::WireError;
use super::field::{Reader, Writer};
use crate::message::{FromSite, PeerMessage, Report, ToSite};

const LATER_STARTS: u8 = 1;

/// The appended fields of a message.
pub trait Appendix {
    /// Writes them, after all else.
    fn put_appendix(&self, _writer: &mut Writer<'_>) {}

    /// Reads them into a message that has their defaults.
    fn get_appendix(&mut self, _reader: &mut Reader<'_>) -> Result<(), WireError> {
        Ok(())
    }
}

impl Appendix for Report {
    fn put_appendix(&self, writer: &mut Writer<'_>) {
        put(writer, LATER_STARTS, &self.process.later_starts);
    }

    fn get_appendix(&mut self, reader: &mut Reader<'_>) -> Result<(), WireError> {
        self.process.later_starts = get(reader, LATER_STARTS)?;
        Ok(())
    }
}

impl Appendix for FromSite {
    fn put_appendix(&self, writer: &mut Writer<'_>) {
        if let Self::Report(report) | Self::Clock(_, Some(report)) = self {
            report.put_appendix(writer);
        }
    }

    fn get_appendix(&mut self, reader: &mut Reader<'_>) -> Result<(), WireError> {
        match self {
            Self::Report(report) | Self::Clock(_, Some(report)) => report.get_appendix(reader),
            _ => Ok(()),
        }
    }
}

impl Appendix for PeerMessage {
    fn put_appendix(&self, writer: &mut Writer<'_>) {
        if let Self::Up(_, report, _) = self {
            report.put_appendix(writer);
        }
    }

    fn get_appendix(&mut self, reader: &mut Reader<'_>) -> Result<(), WireError> {
        match self {
            Self::Up(_, report, _) => report.get_appendix(reader),
            _ => Ok(()),
        }
    }
}

impl Appendix for ToSite {}

fn put<T: Default + PartialEq + Serialize>(writer: &mut Writer<'_>, tag: u8, value: &T) {
    if *value != T::default() {
        writer.section(&(tag, value));
    }
}

fn get<T: Default + DeserializeOwned>(reader: &mut Reader<'_>, tag: u8) -> Result<T, WireError> {
    if reader.takes_tag(tag)? { reader.section() } else { Ok(T::default()) }
}
