"""Adds the switches EXP=plain (unpacked accounts) and EXP=nofill (no zero-filling), and gives the start commit's generator the class Bulk."""
def replace_text(path, old, new):
    text = open(path).read(); assert old in text, (path, old); open(path, "w").write(text.replace(old, new, 1))
replace_text("crates/fernhollow/src/wire/new_accounts.rs", "if body.len() < plain_size {", 'if body.len() < plain_size && std::env::var("EXP").as_deref() != Ok("plain") {')
replace_text("crates/vsrlog-storage/src/preparer.rs", "Ok(false) => self.pool.fill_spare(),", 'Ok(false) if std::env::var("EXP").as_deref() == Ok("nofill") => Ok(None),\nOk(false) => self.pool.fill_spare(),')
replace_text("../start/crates/vsrlog-harness/src/load/mod.rs", "ThreadClass::Background", "ThreadClass::Bulk")
