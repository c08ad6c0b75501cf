//! The control protocol between the emulator process and its parent: one line of JSON per request
//! on standard input, and one per response on standard output. The process exits when its standard
//! input closes, so it does not outlive a parent that is killed.

use std::io::{self, BufRead, BufReader, Write};
use std::process::{Child, ChildStdin, ChildStdout, Command, Stdio};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::network::{Network, RouteAddresses};
use super::{Counters, EmulatorConfig, EmulatorError, Rules};

/// The first line on standard input. The response holds the [`RouteAddresses`].
#[derive(Serialize, Deserialize)]
struct StartRequest {
    config: EmulatorConfig,
    rules: Rules,
}

/// Each later line on standard input.
#[derive(Serialize, Deserialize)]
enum Request {
    SetRules(Rules),
    TakeCounters,
}

fn write_message(output: &mut impl Write, message: &impl Serialize) -> Result<(), EmulatorError> {
    let mut line = serde_json::to_vec(message).expect("control messages have no map keys");
    line.push(b'\n');
    output.write_all(&line).and_then(|()| output.flush()).map_err(|error| match error.kind() {
        io::ErrorKind::BrokenPipe => EmulatorError::Exited,
        _ => EmulatorError::describe_io("write to the control pipe")(error),
    })
}

/// Returns `None` at the end of `input`.
fn read_message<T: DeserializeOwned>(input: &mut impl BufRead) -> Result<Option<T>, EmulatorError> {
    let Some(line) = input.lines().next() else { return Ok(None) };
    let line = line.map_err(EmulatorError::describe_io("read the control pipe"))?;
    serde_json::from_str(&line)
        .map_err(|error| EmulatorError::Protocol(format!("{error} in {line:?}")))
}

fn write_response<T: Serialize>(result: Result<T, EmulatorError>) -> Result<(), EmulatorError> {
    write_message(&mut io::stdout(), &result.map_err(|error| error.to_string()))
}

/// The main function of the emulator process. Returns when standard input closes. Nothing else in
/// the process may use standard input or standard output.
pub fn run_emulator() -> Result<(), EmulatorError> {
    let mut input = io::stdin().lock();
    let Some(StartRequest { config, rules }) = read_message(&mut input)? else { return Ok(()) };
    let (mut network, addresses) = match Network::start_threads(config, &rules) {
        Ok(started) => started,
        Err(error) => return write_response::<()>(Err(error)),
    };
    write_response(Ok(addresses))?;
    while let Some(request) = read_message(&mut input)? {
        match request {
            Request::SetRules(rules) => write_response(network.set_rules(&rules))?,
            Request::TakeCounters => write_response(network.take_counters())?,
        }
    }
    Ok(())
}

/// The parent's end of an emulator process, which it ends when dropped.
pub(super) struct EmulatorProcess {
    child: Child,
    input: ChildStdin,
    output: BufReader<ChildStdout>,
}

impl EmulatorProcess {
    pub(super) fn start_process(
        mut command: Command,
        config: EmulatorConfig,
        rules: &Rules,
    ) -> Result<(Self, RouteAddresses), EmulatorError> {
        let mut child = (command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn())
            .map_err(EmulatorError::describe_io("start its process"))?;
        let input = child.stdin.take().expect("standard input is piped");
        let output = BufReader::new(child.stdout.take().expect("standard output is piped"));
        let mut process = Self { child, input, output };
        let addresses = process.send_request(&StartRequest { config, rules: rules.clone() })?;
        Ok((process, addresses))
    }

    pub(super) fn set_rules(&mut self, rules: &Rules) -> Result<(), EmulatorError> {
        self.send_request(&Request::SetRules(rules.clone()))
    }

    pub(super) fn take_counters(&mut self) -> Result<Counters, EmulatorError> {
        self.send_request(&Request::TakeCounters)
    }

    pub(super) fn get_process_id(&self) -> u32 {
        self.child.id()
    }

    fn send_request<T: DeserializeOwned>(
        &mut self,
        request: &impl Serialize,
    ) -> Result<T, EmulatorError> {
        write_message(&mut self.input, request)?;
        let response: Option<Result<T, String>> = read_message(&mut self.output)?;
        response.ok_or(EmulatorError::Exited)?.map_err(EmulatorError::Remote)
    }
}

impl Drop for EmulatorProcess {
    fn drop(&mut self) {
        // The emulator has no state to save. Both calls fail only if it is already gone.
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}
