//! The [appended](Writer::append) fields of a report. They follow the whole message, of which the report may not be the end.

use super::WireError;
use super::field::{Reader, Writer};
use crate::message::{FromSite, PeerMessage, Report, ToSite};

const LATER_STARTS: u8 = 2;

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
        writer.append(LATER_STARTS, &self.process.later_starts);
    }

    fn get_appendix(&mut self, reader: &mut Reader<'_>) -> Result<(), WireError> {
        self.process.later_starts = reader.appended(LATER_STARTS, Reader::section)?;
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
