//! CSI's pages, from the API's.

use tonic::Status;

use crate::Result;

const TOKEN: &str = "after:";
const AT_ONCE: u32 = 1000;

pub struct Page {
    most: usize,
    after: Option<String>,
}

impl Page {
    pub fn new(max_entries: i32, token: &str) -> Result<Self> {
        let most = match max_entries.try_into() {
            Ok(0) => usize::MAX,
            Ok(most) => most,
            Err(_) => return Err(Status::invalid_argument("max_entries cannot be negative")),
        };
        let after = token.strip_prefix(TOKEN).map(String::from);
        if after.is_none() && !token.is_empty() {
            return Err(Status::aborted("starting_token is not from an earlier page"));
        }
        Ok(Self { most, after })
    }

    /// Returns the entries, and the next page's token if there is one. `fetch` takes `after` and `limit`.
    pub fn fill<T>(
        mut self,
        fetch: impl Fn(Option<String>, u32) -> Result<Vec<T>>,
        name: impl Fn(&T) -> String,
    ) -> Result<(Vec<T>, String)> {
        let mut all = Vec::new();
        while all.len() <= self.most {
            let more = fetch(self.after.take(), AT_ONCE)?;
            let is_last = more.len() < AT_ONCE as usize;
            self.after = more.last().map(&name);
            all.extend(more);
            if is_last {
                break;
            }
        }
        let last = (all.len() > self.most).then(|| name(&all[self.most - 1]));
        all.truncate(self.most);
        Ok((all, last.map(|it| TOKEN.to_owned() + &it).unwrap_or_default()))
    }
}
