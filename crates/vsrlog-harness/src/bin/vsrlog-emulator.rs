//! The network emulator as a program of its own, for applications that do not embed it.

fn main() -> anyhow::Result<()> {
    Ok(vsrlog_harness::emulator::run_emulator()?)
}
