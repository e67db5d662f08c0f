//! The [appended](Writer::append) fields of a report. They follow the whole message, of which the report may not be the end.

use std::collections::BTreeMap;

use super::WireError;
use super::field::{Reader, Writer};
use crate::message::{FromSite, PeerMessage, Report, RuleIndex, ToSite};
use crate::sums::gaps::size_codes;
use crate::{MisreadSince, Witnessed};

const LATER_STARTS: u8 = 2;
const GAP_SIZES: u8 = 3;
const SOURCES: u8 = 4;
const FLEET_ID: u8 = 15;
const RECOLLECTION: u8 = 16;
const MISREAD_SINCE: u8 = 21;
const RECOVER_AT: u8 = 22;
const TENURE: u8 = 23;
const TAKES_PARTS: u8 = 49;
const HASHES: u8 = 53;
const MISREAD_FIELDS: u8 = 54;
const GOODBYE: u8 = 61;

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
        let gaps = self.gaps.iter().map(|(_, gaps)| gaps).chain(self.samples.iter().map(|it| &it.gaps));
        writer.append(GAP_SIZES, &size_codes(gaps.flat_map(|gaps| gaps.iter())));
        writer.append(SOURCES, &self.input.sources);
        self.witnessed.put_appendix(writer);
        let ledgers = self.ledgers.iter().filter(|(_, it)| it.has_recover_at);
        writer.append(RECOVER_AT, &Vec::from_iter(ledgers.map(|(rule, _)| *rule)));
        let tenure = self.process.tenure;
        let is_new = std::mem::replace(&mut writer.memory.tenure, tenure) != tenure;
        writer.append(TENURE, &is_new.then_some(tenure));
        writer.append(HASHES, &self.hashes);
        writer.append(GOODBYE, &self.standing.as_ref().is_some_and(|it| it.is_goodbye));
    }

    fn get_appendix(&mut self, reader: &mut Reader<'_>) -> Result<(), WireError> {
        self.process.later_starts = reader.appended(LATER_STARTS, Reader::section)?;
        let sizes = reader.appended(GAP_SIZES, |reader| reader.section_list(Reader::section))?;
        let gaps =
            self.gaps.iter_mut().map(|(_, gaps)| gaps).chain(self.samples.iter_mut().map(|it| &mut it.gaps));
        gaps.flat_map(|gaps| &mut gaps.0).zip(sizes).for_each(|(gap, code)| gap.set_size_code(code));
        self.input.sources = reader.appended(SOURCES, Reader::section)?;
        self.witnessed.get_appendix(reader)?;
        let mut rules: Vec<RuleIndex> = reader.appended(RECOVER_AT, |it| it.section_list(Reader::section))?;
        rules.sort_unstable();
        self.ledgers.iter_mut().for_each(|(rule, it)| it.has_recover_at = rules.binary_search(rule).is_ok());
        let tenure = reader.appended::<Option<_>>(TENURE, Reader::section)?.unwrap_or(reader.memory.tenure);
        (self.process.tenure, reader.memory.tenure) = (tenure, tenure);
        self.hashes = reader.appended(HASHES, |it| it.section_list(Reader::section))?;
        let is_goodbye = reader.appended(GOODBYE, Reader::section)?;
        self.standing.iter_mut().for_each(|it| it.is_goodbye = is_goodbye);
        Ok(())
    }
}

/// The fleet's id is sent only when it differs from the link's last.
impl Appendix for Witnessed {
    fn put_appendix(&self, writer: &mut Writer<'_>) {
        let is_new = std::mem::replace(&mut writer.memory.fleet, self.fleet) != self.fleet;
        writer.append(FLEET_ID, &is_new.then_some(self.fleet));
    }

    fn get_appendix(&mut self, reader: &mut Reader<'_>) -> Result<(), WireError> {
        self.fleet = reader.appended::<Option<_>>(FLEET_ID, Reader::section)?.unwrap_or(reader.memory.fleet);
        reader.memory.fleet = self.fleet;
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
        match self {
            Self::Up(_, report, _) => report.put_appendix(writer),
            Self::Down(_, message) => message.put_appendix(writer),
            Self::Ping(ping) => writer.append(RECOLLECTION, &ping.recollection),
            _ => {}
        }
    }

    fn get_appendix(&mut self, reader: &mut Reader<'_>) -> Result<(), WireError> {
        match self {
            Self::Up(_, report, _) => report.get_appendix(reader),
            Self::Down(_, message) => message.get_appendix(reader),
            Self::Ping(ping) => {
                reader.appended(RECOLLECTION, Reader::section).map(|it| ping.recollection = it)
            }
            _ => Ok(()),
        }
    }
}

impl Appendix for ToSite {
    fn put_appendix(&self, writer: &mut Writer<'_>) {
        match self {
            Self::Order(order) => {
                order.stored.put_appendix(writer);
                writer.append(MISREAD_SINCE, &order.misread_since.as_ref().map(|it| it.first));
                let numbers =
                    order.ledgers.iter().filter_map(|(rule, it)| Some((*rule, it.terms.recover_at?)));
                writer.append(RECOVER_AT, &BTreeMap::from_iter(numbers));
                let ledgers = order.ledgers.iter().filter(|(_, it)| it.takes_parts);
                writer.append(TAKES_PARTS, &Vec::from_iter(ledgers.map(|(rule, _)| *rule)));
                writer.append(HASHES, &order.hashes);
                order.misread_since.iter().for_each(|it| writer.append(MISREAD_FIELDS, &it.by_field));
            }
            Self::Witness(stored) => stored.put_appendix(writer),
            _ => {}
        }
    }

    fn get_appendix(&mut self, reader: &mut Reader<'_>) -> Result<(), WireError> {
        match self {
            Self::Order(order) => {
                order.stored.get_appendix(reader)?;
                let first: Option<_> = reader.appended(MISREAD_SINCE, Reader::section)?;
                let numbers: BTreeMap<RuleIndex, f64> = reader.appended(RECOVER_AT, Reader::section)?;
                order
                    .ledgers
                    .iter_mut()
                    .for_each(|(rule, it)| it.terms.recover_at = numbers.get(rule).copied());
                let mut rules: Vec<RuleIndex> =
                    reader.appended(TAKES_PARTS, |it| it.section_list(Reader::section))?;
                rules.sort_unstable();
                order
                    .ledgers
                    .iter_mut()
                    .for_each(|(rule, it)| it.takes_parts = rules.binary_search(rule).is_ok());
                order.hashes = reader.appended(HASHES, |it| it.section_list(Reader::section))?;
                let by_field = reader.appended(MISREAD_FIELDS, Reader::section)?;
                order.misread_since = first.map(|first| Box::new(MisreadSince { first, by_field }));
                Ok(())
            }
            Self::Witness(stored) => stored.get_appendix(reader),
            _ => Ok(()),
        }
    }
}
